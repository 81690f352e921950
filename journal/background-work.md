# When storage does its background work

## The problem

Repair, scrubbing, retention and the bucket must not slow the reveals or the model's download, and must not [starve](bugs/early-close-starves-background-work.md).
Release 0.5.0 derived the idle time from the configured window, while real phases last from 21 s to hours.

## Options

The shares are calculated for the default windows, in seconds of commit phase and of pause.

| Option | 420 + 120 | 21 + 2 | 21 + 120 | Verdict |
|---|---|---|---|---|
| 0.5.0: wait 30 s, or a tenth of the window | 72% | 0 | 0 | The bug. |
| Wait a tenth of the earliest possible close | 77% | 82% | 13% | A large pool would download its model beside the bucket's uploads, after 2.1 s. One idle key leaves too little for the bucket. |
| A token bucket of paused time | 72% | at least 25% | 25% | It runs out at the end of the reveal window, when most reveals arrive. |
| Wait a tenth of the last commit phase, and run for at least a third of the last pause | 72% | 82% | 28% | Chosen. |

The chosen rule takes what it lacks from the start of the reveal window, and never from more than its first third. If the reveals come at once, the pause is short, and so is that debt.
The first short round after a long one can still get no idle time, because its wait follows the long one. The next has it.

A fault that leaves a file one loss from its end does not wait for the idle time, as before.

## What is left

With a bucket and no retention, the empty directories of archived rounds stay, and three loops sort them twice a second.
