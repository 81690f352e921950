# The documents were weaker than the promises, or contradicted each other

- **Found by:** a tester who did not write the code, and listed 25 such places.
- **Cause:** Each limit that a release found became a caveat on one page.
- **Test:** The known issues have expected failures. The wording has none.

| Subject | Outcome |
|---|---|
| Cheaters earn pending, or unsampled, pay; open training (D1-D3, D16, D19) | Narrowed; known issues K20 and K21 |
| Credit is an estimate (D4, D20) | Known issue K30; the worker's manual says so |
| Held-out batches return after a restore (D5, D23) | Refused without a record of their use; known issue K15 |
| Evaluations exceed their budget (D6, D25) | Bounded by admission; known issue K28 |
| False floating-point reports (D7) | Known issue K26 |
| Refused last-second reveals (D10, D24) | Published with the figures; a limit after send-by |
| One owner supplies the mean (D17) | Narrowed; known issue K23 |
| When updates are replayed in their round (D18) | One rule, in the protocol's manual |
| `drain_timeout_ms`, `quorum_size`, and what needs a new version (D21, D22) | Corrected; a test pins the log's schema |
| Range exports paid twice (D12) | Fixed: only settlements are payable |
| Medians, previews and juries (D8, D14); trusted servers (D9); retention and backups (D11); abandonment and cached reads (D13) | Unchanged: parts of the design, stated as assumptions |
| Full-size runs ended before `verify` (D15) | Still so; the manual says it |
