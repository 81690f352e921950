# A shared downlink, a proxy or local workers hid a full link

- **Found by:** a tester who did not write the code, before [upload clocks](../upload-clocks.md) were released.
- **How it showed:** Without a fault, uploads that began when the window opened needed 1.5-1.8 times its length.

  | Layout | Late | Why no rule saw a full link |
  |---|---|---|
  | Three hosts behind one downlink | 33-47 of 50 | Each got a third of the declared rate, and their probes did not cross the link. |
  | One host that also runs three workers | 22-23 of 24 | Their loopback uploads set a peak rate, which ruled out so low a capacity. |
  | One host behind nginx | 42-49 of 50 | nginx answers `100 Continue`, so the number of uploads never rose in steps. |
  | One host with five uploads | all | The rules needed twelve. |

- **Cause:** Each rule inferred the link's capacity, from a sign that some layout lacks.
- **Fix:** A [rule that needs no capacity](../overload-detection.md): uploads lag together at the node's usual rate.
- **Test:** `tests/storage/test_overload.py`.
