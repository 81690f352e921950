"""The version of the rules and messages. Any change to either needs a new one.

Live code runs only this version. `hearthline.compat` reads what earlier ones have stored.
"""

PROTOCOL_VERSION = 6
