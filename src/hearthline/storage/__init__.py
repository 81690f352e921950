"""The storage role: receives reveals, replicates them and serves blobs."""
