# Following the guides as a new user

**Method.** The deployment guide was followed on one machine with four network namespaces, each
with Debian's systemd 252 as process 1, TLS from a private authority, and the `tiny` model. The
operator, worker and validator guides were then followed against that pool. There was no journald,
so logs went to files.

**The units.** `systemd-analyze verify` accepts all four. A restart of one server's two units was
healthy after 3.0 to 3.9 s. After SIGKILL each of the 12 services came back, and 7 of 7 rounds
verified.

One coordinator took 90 s, systemd's stop timeout, to come back after SIGKILL. The first guess was
that its etcd member had outlived it, but the kernel kills that with its parent. That systemd ran on
cgroup version 1 without a release agent, and so probably missed that the unit was empty. With
version 2 and `KillMode=mixed`, three more kills were revived within 9 s. The two changes were not
tried separately.

| What a user did | What happened | Now |
|---|---|---|
| `up` in the operator's copy of a deployed pool | Started coordinators, validators and workers with the keys of the running ones | Refused |
| Forgot `SSL_CERT_FILE` | A validator logged nothing, forever | A warning every 10 s that names the variable |
| `http://` for a TLS pool | "Server disconnected" | Suggests `https://` |
| Started a worker on a busy machine | 16 s without output | Logs at once; PEFT, a third of the import time, loads only for custom loops |
| `payout-address` as a validator | Looked only for a worker's key | Takes the only key, and asks if there are two |
| A checkpoint with a missing weight, or an encoder | transformers only warns, and loads it | Refused by name |
| A chat role such as `User` or `human` | A template that tests for known roles omits the message | Lowercased; an omitted message is refused |
| `HF_HUB_ETAG_TIMEOUT=1500000000` | `OverflowError` from epoll in the hub client | Capped at one day |

Training text is kept byte for byte: non-breaking spaces, decomposed accents and markup are the
operator's data, and only duplicate detection normalizes them.
