"""The pool directory, its configuration file and key files."""
