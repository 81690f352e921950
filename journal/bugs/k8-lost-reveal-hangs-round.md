# A lost reveal hung its round

- **Found by:** a review of the code; a tester then reproduced it.
- **How it showed:** With all copies of an acknowledged reveal deleted, `PUT /v1/blobs` answered that the round is not
  final.
- **Cause:** The restore route looked an update up only in final records.
- **Fix:** It also asks for the open round's logged reveal, and logs nothing. A worker uploads its update again when the
  round is overdue and no holder serves it.
- **Cost:** In a round that is 30 s past its deadline, each worker reads the status every 30 s; not measured. If the
  worker is gone too, the round must be abandoned.
- **Test:** `tests/storage/test_outages.py::test_lost_reveal_can_be_restored_in_its_open_round`,
  `test_worker_restores_its_lost_update_once_the_round_is_overdue`
