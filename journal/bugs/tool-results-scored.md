# The loss covered tool results

- **Found by:** a tester who did not write the code.
- **How it showed:** With templates that render earlier turns by what follows, a span started in an earlier
  turn.
- **Cause:** The start of a call came from a rendering without the later messages.
- **Fix:** That rendering keeps the later user turns, and is compared only from the previous message's content
  on. Content that a template moves behind the results gets its own span. A call that the template merges with
  a previous call is dropped with a reason.
- **Failed attempts and wrong guesses:** With the 220 templates that `trl` ships and 30 conversations, 430
  masks were wrong. The first attempt left 72: Gemma 4 moves content, and Mistral merges consecutive calls.
- **Cost:** One or two more renderings per call.
- **Test:** `tests/corpus/test_chat.py::test_tool_results_are_not_scored_if_later_turns_change_earlier_ones`
