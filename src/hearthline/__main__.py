"""Entry point of `python -m hearthline`."""

from hearthline.cli.main import main

main()
