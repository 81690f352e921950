"""In-process simulations of consecutive rounds, for measuring scoring and learning."""
