"""In-process simulations of consecutive rounds, for measuring the scoring rules."""
