"""Turns an operator's files into a data segment.

`sources` lists the input, `readers` parses it, `records` and `chat` convert records to documents,
`tokenizer` and `spool` store their tokens, `overlap` finds shared passages, and `builder` splits
the documents into training and held-out files.
"""
