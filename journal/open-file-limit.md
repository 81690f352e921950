# Open file limit

With 100,000 worker keys on 5 coordinators and `RLIMIT_NOFILE` 20,000, statement polls and idle
keep-alive connections used every descriptor. The coordinators looped on `socket.accept() out of
system resource`, and the round never finished. The only bound, 40,000 long polls, ignored the limit.

Nodes now [shed load](../docs/coordinator.md#open-file-limit) at fractions of the limit.

- The accept check is in the listening socket. A check in the protocol or the middleware is too
  late: asyncio accepts up to 8,192 connections before either runs.
- A refused poll gets 429, not an early empty 200, which a simple client would repeat at once. The
  coordinator computes `Retry-After`, because a worker may not know the commit count.
- Status polls have their own quota, because validators send them without a token. They keep their
  rate of 5,000 per second: at 1,000, each of 100,000 workers would poll for the reveal phase only
  every 100 s.

The fractions are not tuned. `tests/coordinator/test_open_file_limit.py` finishes a round with 800
waiting clients under a limit of 256; it does not measure behavior at 100,000 keys.
