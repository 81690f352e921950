"""HTTP server, logging and metrics code that all roles share."""
