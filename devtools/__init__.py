"""Simulations, studies and fault injection for developers. The wheel does not include them."""
