# K26: false floating-point reports cost no stake (open)

- **Found by:** a review of the code and the journal.
- **How it showed:** Colluders force reviews in every round, which delayed a simulated round by about 5 s.
- **Cause:** An honest validator that measures a crafted update can send the same report.
- **Fix:** Not attempted yet.
- **Test:** Expected to fail:
  `tests/protocol/test_open_pay_bugs.py::test_validators_that_force_reviews_are_ejected`
