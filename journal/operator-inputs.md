# Inputs and environments that differ from the fixtures

Public bug reports of comparable tools were replayed against release 0.2.0. These needed a decision.

## Quotes in TSV files

In an unquoted file of 2,000 rows, one text began with a quote and a later one ended with one. The CSV
reader merged 151 rows and published an unselected column 150 times.

| Option | Result |
|---|---|
| Never interpret quotes in TSV | Breaks the multi-line cells that pandas and spreadsheets write. |
| Refuse such a file | Safe, but most unquoted prose has a line like `"Yes," she said`. |
| Decide per file (chosen) | Quotes are text if every line is a complete row and one has invalid quoting. It costs one more pass. |

One incomplete line makes a file quoted. So a quoted record most of whose lines are complete rows is
dropped and reported. That rule covers only tabs and pipes: with commas, it would drop `"Dear Ann,`.

## Labels

A false `label` drops a conversation. A 0 does not, because it may be a class index; `init` says that it
ignores such values. Rejected answers do not count as invalid records, since they are often the majority.

For CSV data sets of the hub, `converters` alone kept `007` but still turned `None` into null. It also
needs `keep_default_na=False`.

## S3

- obstore prefers `AWS_ENDPOINT_URL_S3` to its `endpoint` option, so the node sets `aws_endpoint_url_s3`.
  Without a configured endpoint it refuses the variables: ignoring them would send data to Amazon instead.
- The 10-minute timeout includes bodies that a slow reader paces, so it stays. A 30 s read timeout detects
  a silent server. It is not retried, which would triple the time until repairs resume.
- Retention deletes single objects, 32 at a time, because some servers lack `DeleteObjects` or answer 404
  for an absent key. That costs two requests per update instead of two per 1,000.

## Registration and the quorum

`init` advised raising `quorum_size` to 4 before others join. Enforcing that would stop a pool of three:
new stake is drawn only after further rounds, and none opens with fewer validators than `quorum_size`. So a
registration requires a majority of the new set, but no more than the present validators.

## Delayed rounds

The alert fired five task timeouts after the reveal deadline, whatever the model's cost. It now follows the
overdue clock, which includes the work estimate and restarts on progress, and precedes it by those timeouts.
