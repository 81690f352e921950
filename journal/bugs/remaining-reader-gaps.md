# Four kinds of file were misread

- **Found by:** a tester who tried to break the fixes, and their author.
- **How it showed:** Stray quotes around rows with extra commas published another column. An encoded answer
  that starts with a user turn was published with its metadata. `software_testing/train.jsonl` was skipped
  despite its card. A README that starts with a horizontal rule refused its directory.
- **Cause:** Merged rows were recognized only by their exact number of delimiters. Such an answer looks like a
  dialogue that a prompt asks for. Names overrode the card, and any `---` was parsed as one.
- **Fix:** A line also counts as a row if it has enough delimiters without a following space. A dialogue with
  other keys than role and content is decoded if it repeats the prompt, and otherwise dropped. A card
  overrides a name that its pattern spells out. Only a block with a key is parsed.
- **Failed attempts and wrong guesses:** Treating a README without keys as no card at all would have published
  the `test` files beside it.
- **Cost:** See [valid multi-line cells](valid-multiline-csv-cells-dropped.md).
- **Test:** `tests/corpus/test_readers.py`
