# Added text in another script stalls training (open)

- **Found by:** a tester who did not write the code.
- **How it showed:** After 15,000 Cyrillic documents were added, 13 of 14 paid rounds left the model unchanged. Release 0.3.0: 14 of 14.
- **Cause:** Shards draw from all segments at once, but held-out batches are used segment by segment. Updates learn the new script,
  which raises the loss on the earlier text, so the step search refuses them.
- **Fix:** None, and none was attempted for lack of time. `withdraw-data` of the earlier segment makes the new batches count at once.
- **Untried:** Draw each round's batches from all segments, in proportion to their training rows. That replaces `used_batch_count` by a count per
  segment, also in every rule by which a restore skips disclosed batches; an error there scores updates on public text. A step has
  only one batch, so it would also need several, or the rounds would alternate between the segments.
- **Related, not measured:** K22's trigger for added data fires when the training rows change, not when the held-out batches do. The second change
  relies on the triggers of the reference updates.
- **Test:** Expected to fail: `tests/protocol/test_open_data_bugs.py::test_step_is_also_chosen_on_added_data`
