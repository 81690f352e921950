"""Messages, arithmetic and the round state machine. No I/O, clock or randomness."""
