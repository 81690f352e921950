"""The worker role: trains, commits and reveals."""
