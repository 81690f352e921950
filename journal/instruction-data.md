# Reading instruction data

**Problem.** On chat data, 69% of the loss drop of 0.1.0 came from the constant system prompt, and
65% of the answer tokens lacked their question, because conversations were cut every 128 tokens and
scored whole. Most common file formats were refused, and so was a file with one irregular record.

## Readers

The plan was to read everything through Hugging Face `datasets`. Version 5.3, on six tiny files:

| Input | Result |
|---|---|
| JSON Lines with one truncated line | the file is refused |
| `{"text": "2020-01-02"}` | a `datetime` |
| `"1.50"` in a column that also has a number | 1.5 |
| CSV answers `007`, `1.50`, `None` | 7.0, 1.5, missing |
| CSV with semicolons | one column |
| CSV whose first row has an extra cell | every column shifts by one |

Four of these change data without a message, and the last would publish an unselected column. So
`datasets` only resolves and streams hub names. Local files go to pyarrow and to the standard
library's `json` and `csv`, record by record, without type inference. Hub data sets were tested
against a local repository only.

Of 144 variants of four small files (separators, encodings, line ends, title rows), none was misread
without a message. Title rows above a CSV header are refused, with the columns that were found.

## Finding the answers

| Option | Outcome |
|---|---|
| The template's `{% generation %}` marks | Not built: most templates have none. |
| Render each prefix of the conversation | Not built: Qwen3 and DeepSeek render a turn differently once another follows, so a prefix is no prefix. |
| Render again with a placeholder for one answer, and take the difference | Chosen. It costs one rendering per answer. |
| First try one rendering with placeholders for all answers | Added: 10 MB of 20-turn conversations took 8.4, 9.3 and 15.8 s instead of 33, 36 and 47 s, with the same masks on all templates below. |

Checked on the 118 model templates that TRL ships, with special tokens guessed from their text. A
mask counted as right if it had every answer and no prompt, system or tool text.

| Conversation | Right | Wrong | Dropped, with a reason |
|---|---|---|---|
| two turns | 114 | 0 | 4 image templates that need lists of parts |
| system prompt and reasoning | 110 | 0 | 8 |
| a tool call and its result | 79 | 0 | 39, mostly templates without tools |

## One conversation per sequence

Packing whole conversations would need an attention mask per conversation in every model family,
including linear attention. Padding needs none, and a pass drops the columns after its last target.
The loss mask is bit 30 of each token, so files, proofs and data of 0.1.0 keep their format.

With 4,745 questions about the standard library and the `stand-in` model, three rounds accepted 9 of
9 updates, and the evaluation loss on the answers went from 2.02 after the first to 1.71.

## Cost

Seconds to build a segment with SmolLM2's tokenizer on four threads of a busy machine, run alternately:

| | 0.1.0 | 0.2.0 |
|---|---|---|
| 20 MB of text | 7.7, 5.7, 8.1 | 4.0, 6.0, 6.0 |
| 20 MB of 2-turn conversations | 12.1, 9.4, 13.7 | 10.9, 12.2, 15.7 |
| 10 MB of 20-turn conversations | 7.5, 5.7, 8.2 | 8.4, 9.3, 15.8 |

For text, the tokenizer's Rust code sets the speed; reading runs beside it.

## Rules in version 5

A directory's metadata, cache files, and test and validation files are skipped. So is a named `test` file beside a named `train` file, as in `data/*` or `data/*/*`;
to publish it, name it alone. Among text files, "test" within a name counts only beside a `train` file or a data set card.

A file's first record decides. If it has `text` and a conversation, only `text` is used, unless that renders the
conversation. For a passage with a question, use `--field text --field question --answer-field answer`.

A conversation also takes `system`, `system_prompt`, `history` and `tools` from its record. No other
field is published. It is rendered by the model's chat template, or `--chat-template FILE`, and gets
one padded sequence. Plain text is packed; `--text-unit` makes a `file`, `paragraph` or `line` one
document. Every packed sequence starts with the tokenizer's begin token, if it adds one. Special tokens in text keep their IDs.
Line endings become `\n`, and a text loses its leading blank lines and trailing whitespace.

`init` and `add-data` print an example with its loss mask, and count whatever else they leave out or replace: records, fields, message keys, earlier reasoning,
text that the tokenizer does not know, and the remainders of packing. They drop invalid records, documents with over 5% of unknown text, and conversations that are too long, have no answer, have a false `label` or
`kto_tag`, or would lose a message, an image, their tools or their last reasoning. They refuse
mostly unusable files, tokens without an embedding, and ambiguous data:

| Ambiguous | Remedy |
|---|---|
| An `input`, `context`, `passage`, `choices`, `options`, `A`, `option_a`, `functions`, `history`, media field or later `text` that the detected fields omit | Name each field with `--field`. |
| An answer whose text is a message list with further keys (dropped) | Remove those keys, or store the messages as a list. |
| A `label` or `kto_tag` of 0 | Write `false` and `true`, or rename a class label. |
| A text file beside `--field`, or one that starts with column names | Add its format's suffix, or publish it whole with `--text-unit`. |

A CSV row is dropped if its quoted lines look like separate rows with unselected columns. A hub card may set
the delimiter, quoting, encoding, column names and number of skipped lines; other options that change rows are refused.
