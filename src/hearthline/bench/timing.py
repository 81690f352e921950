"""The durations of the harness, each with its reason."""

COMMIT_MARGIN_MS = 3000  # of the commit window beyond training, for reservations and commits

ISOLATION_DELAY_S = 0.5  # from the isolation of a host until its node is killed
MAX_CLOCK_SKEW_MS = 500  # between machines; events on one machine are ordered exactly
MAX_FAULT_OVERTIME_S = 300.0  # past the reveal deadline; ends a fault that blocks its round
MAX_LATENESS_S = 3.0  # a third of the late reveals are late by less than 0.1 s
REPAIR_TIMEOUT_S = 60.0  # from a round's finality or a fault's end until all copies exist
COPY_CHECK_TIMEOUT_S = 3.0  # between rounds; a scan can miss a file that a node is moving

PEAK_OFFSET_S = -10  # from the reveal deadline; new connections count from then on
LOOP_WINDOW_MS = 5000  # over which an event loop's load is averaged; several samples
SAMPLE_INTERVAL_S = 1.0  # the report gives the load of each second
