"""Awards, vesting, accounts and settlements."""
