# The independent check of certification

A tester who had written none of certification read its rules, and tried to get a false update merged or paid and to cost an honest key its pay.

| Find | State |
|---|---|
| [Three channels showed the sample before the reveals](bugs/sample-leaks-before-reveal.md), and long commit windows let a partial shard outlast it | Fixed |
| [Honest claims were cut off by `total_budget`, or evicted by a flood](bugs/claims-lose-room.md) | Fixed |
| [A new key that fails a test on purpose avoids dilution](bugs/failed-test-avoids-dilution.md) | Open |
