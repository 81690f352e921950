# Where the time of a full-size round goes

## The question

One 32-core machine cannot train 20,000 updates, or give 100 storage nodes their own links. So only many machines can answer this:
does version 5 finish and verify a full-size round on 105 four-core machines, half of what the last such run had, and what limits it there?
