"""How amounts of pay and stake are shown."""


def format_amount(amount: int, reward_unit: str) -> str:
    """Return `amount` with thousands separators, followed by `reward_unit` unless that is empty."""
    return f"{amount:,} {reward_unit}".rstrip()


def format_heading(heading: str, reward_unit: str) -> str:
    """Return the `heading` of a column of amounts in `reward_unit`."""
    return f"{heading} ({reward_unit})" if reward_unit else heading
