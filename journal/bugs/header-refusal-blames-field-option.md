# A refusal blamed an option that was not given

- **Found by:** recording the fixture of version 4.
- **How it showed:** A text file that starts with "Messages, arithmetic" was refused with "--field does not apply".
- **Cause:** One message served two causes.
- **Fix:** It names the cause.
- **Cost:** None.
- **Test:** `tests/corpus/test_readers.py::test_refusal_of_prose_that_looks_like_a_header_names_that_cause`
