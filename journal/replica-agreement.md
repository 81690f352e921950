# Replicas that disagree, and the database of version 1

## Comparing results

Each log batch carries the writer's latest header digest. Comparing alone leaves a gap: a replica would
sign and serve its own header until the next batch. So a round is published and stored only once that
batch confirms it. This costs one append, which workers already waited for to get the next opening.
A halted replica has stored nothing wrong, and recovers with the right release.

The first digest in the log wins, even against a majority. A vote would need every replica to append.

## Going back to 0.1.0

Only 0.1.0 can finish a round that it opened, and the opening record can be in the log but not yet in
the database. So the new code cannot know before it migrates. A copy would double the disk use. The
migration only adds tables, and the first transaction with version 2 data drops the old ones.

## Old clients

0.1.0 sends no version, and retries whatever it cannot decode. Refusing every request without a
version would break `curl`. Coordinators refuse aiohttp's default `User-Agent`, with the known code `malformed`.

| Guess | What a real 0.1.0 client did | Fix |
|---|---|---|
| Refusing the opening ends a worker. | It logged the message and retried. | Status long polls are refused too. |
| Refusing can start at once. | With a round still open, a worker dropped its trained update. | `unavailable` until the pool is upgraded. |
| Some refusal ends a running validator. | It catches them all, and logs the message every second. | None. It exits with the message at its next start. |

Version 5 keeps only the last rule, which protects a trained update while the operator can still return to 0.1.0. The refusal after the upgrade, and
a flag on nine endpoints that exempted them, served only programs of 0.1.0, and refused every other aiohttp client without the header. They were last in 53f9c8e.
Without any refusal, `scripts/check_upgrade.py` showed that a running worker and validator of 0.1.0 retry for good and log nothing. So a pool that 0.1.0
created refuses their first request and their long polls (`compat/v1/clients.py`). Other pools and other requests are not affected.
