# Packed sequences did not start with the begin token

- **Found by:** a tester, from a report against another training tool.
- **How it showed:** With a tokenizer that starts every input with `<bos>`, 10 of 1,862 sequences started with it. Now 1,876 of 1,876 do. The effect on a model that needs the token was not measured.
- **Cause:** The token was added once per document, and the concatenation was cut into rows. A prefix other than `bos_token` was never added.
- **Fix:** Each row is the tokenizer's prefix and a fixed number of further tokens. If those start a document, the row gets padding instead of a second prefix.
  The comparison with public text removes the prefixes again; otherwise no n-gram would span two rows.
- **Not built:** Taking one more token instead of the padding. The number of rows would then need a pass over all tokens.
- **Cost:** One token per sequence. Pools whose tokenizer has no prefix get the same files as before.
- **Test:** `tests/corpus/test_tokens.py::test_every_sequence_starts_like_an_input_of_the_tokenizer`
