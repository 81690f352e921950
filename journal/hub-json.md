# JSON data sets from the hub

**Problem.** Local JSON was parsed record by record, but hub JSON went through `datasets`, which infers one Arrow
type per field. A date could gain a time, and an integer beside a float become a float, in answers and in the
arguments of tool calls.

Declaring features would need the schema in advance, and the hub's Parquet conversion has made the same inference.
So `datasets` now only resolves the configuration and split to files and downloads them, and the local reader parses
those. The cost is disk: the files stay in the hub cache, where they were streamed before. CSV had a second path to
the same fault, the types in a data set's card, which are now ignored.

The tests use local repositories with the hub's layouts. No real hub data set could be downloaded.
