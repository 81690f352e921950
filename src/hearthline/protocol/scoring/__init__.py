"""From measurements to credits, weights and rewards."""
