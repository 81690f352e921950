"""The validator role: scores and merges updates."""
