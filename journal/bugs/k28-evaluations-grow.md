# K28: evaluations grow with the workers (open)

- **Found by:** a tester who did not write the code.
- **How it showed:** With 14 validators, the busiest counted 49 evaluations for 250 workers and 82-85 for
  2,000.
- **Cause:** Whole row checks of the first reveals come on top of the budget.
- **Fix:** Not attempted yet.
- **Test:** Expected to fail:
  `tests/protocol/test_open_pay_bugs.py::test_four_times_the_workers_cost_at_most_a_quarter_more_evaluations`
