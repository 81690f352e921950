# Each upload has a clock that stops while storage delays it

## Rules in version 6

To be completed with the measurements.
