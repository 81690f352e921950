"""Protocol version 1 (release 0.1.0): its frozen verifier, and the conversion of its state."""
