# Four kinds of file are still misread (open)

- **Found by:** a tester who tried to break the fixes, and their author.
- **How it showed:** Stray quotes around rows with extra commas publish another column. An encoded answer that
  starts with a user turn is published with its metadata. `software_testing/train.jsonl` is skipped despite
  its card. A README that starts with a horizontal rule refuses its directory.
- **Cause:** Merged rows are recognized by their number of delimiters. Such an answer cannot be told from a
  dialogue that a prompt asks for. Names override the card, and any `---` starts one.
- **Fix:** Not attempted yet.
- **Test:** Expected to fail: `tests/corpus/test_open_reader_bugs.py`
