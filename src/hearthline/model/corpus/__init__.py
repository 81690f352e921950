"""Turns an operator's files into a data segment.

`sources` lists the input, `readers` parses it, `records` and `chat` convert records to documents,
and `tokenizer` and `spool` store their tokens. `duplicates`, `overlap` and `pool_text` find known
text, `split` chooses the held-out documents, and `builder` writes the files.
"""
