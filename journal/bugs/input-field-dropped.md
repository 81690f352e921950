# A detected layout dropped `input` or `context`

- **Found by:** a tester who did not write the code.
- **How it showed:** Records with `instruction`, `input` and `response` were trained without their input.
- **Cause:** Each layout has only one of the two optional fields.
- **Fix:** A record with a value in the other one is refused, with the advice to use `--field`.
- **Failed attempts and wrong guesses:** Adding both fields to every layout would publish a field that earlier
  releases kept private.
- **Cost:** Such files need `--field`.
- **Test:** `tests/corpus/test_chat.py::test_detection_drops_no_part_of_the_task`
