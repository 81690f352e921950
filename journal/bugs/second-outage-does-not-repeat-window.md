# A second outage did not repeat the reveal window

- **Found by:** a review of the code.
- **How it showed:** In simulation, a second restart of a majority left 10 s of a 12 s window, although all partial uploads were lost.
- **Cause:** The window was repeated only once, so that recurring outages could not keep a round open.
- **Fix:** Every storage outage repeats it, until the repeated parts add up to four windows.
- **Cost:** Recurring outages can lengthen a round by up to five windows, besides their own duration.
- **Test:** `tests/protocol/test_confirmed_windows.py::test_second_restart_of_a_majority_repeats_the_reveal_window_again`,
  and the two tests after it
