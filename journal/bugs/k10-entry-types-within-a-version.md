# New entry types within one protocol version halted older peers

**Found by** a review of the code. Coordinators wrote new types of log entry under version 3. In a node-by-node upgrade,
their older peers could not decode them, and halted without losing data.

**Cause.** Nothing tied the log's schema to the protocol version.

**Fix.** All changes of this release belong to version 4, which needs a paused upgrade. A test compares the types,
fields, bounds and defaults of log records with a file for that version, and its failure asks for a new version.

**Cost.** Any later change of the schema, even of a parameter's default, needs a paused upgrade.

**Test.** `tests/protocol/test_log_schema.py`.
