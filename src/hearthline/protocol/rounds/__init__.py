"""One round: admission, deadlines, submissions and finality."""
