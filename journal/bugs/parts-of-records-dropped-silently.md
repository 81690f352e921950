# Parts of records were dropped or replaced without a word

- **Found by:** reading every step from a file to its tokens.
- **Cause:** The report counted only whole records.
- **Fix:**

  | What was lost | Now |
  |---|---|
  | Unselected fields, and a `system` field beside a system message | Counted by name |
  | `choices`, `options`, `passage`, `functions` or media beside a detected conversation; `history` beside messages | Refused |
  | A message's `images`, or an image part with an empty `text` | The record is invalid |
  | Reasoning that the template removes | Counted in earlier turns; invalid in the last answer |
  | Message keys that the template ignores; a template's edits before the last 40 characters | Counted |
  | Answers under an unknown role, which the loss omits | Counted by role |
  | Unknown tokens, and characters that the tokenizer deletes or changes | Counted. Over 5% drop the document, and most such documents refuse the data |
  | Bytes that a hub card's `encoding_errors` replaces | Refused |
  | The remainders of packing, and conversations that a pool of 0.1.0 cuts | Counted |

- **Options:** Counting unknown tokens does not suffice. A BPE tokenizer without one deletes what it does not know: SmolLM2's deletes U+0004 and U+50000.
  So each distinct character is encoded and decoded once. Decoding every document was not built, because it is a second pass of the tokenizer.
- **Limit:** Case, whitespace and Unicode form that a tokenizer normalizes are not counted. Of a repeated JSON key, the last value is used, as in other readers.
- **Tests:** `tests/corpus/test_tokens.py`, and `tests/corpus/test_chat.py` from `test_detection_refuses_to_omit_choices_and_media` on
- **Cost:** `init` for `tiny`, alternating with release 0.4.0 on three cores of a busy machine:

  | Corpus | 0.4.0 | Now |
  |---|---|---|
  | 1 MB of text | 14.2, 12.5, 13.0 s | 15.6, 12.0, 12.3 s |
  | 100 MB of text | 53.4, 51.6, 46.3 s | 56.9, 52.5, 54.2 s |
  | 40,000 conversations | 42.1, 37.6 s | 43.1, 40.9 s |
