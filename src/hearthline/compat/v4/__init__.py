"""What reading and verifying the data of protocol versions 2 to 4 needs, as release 0.4.0 had it.

This code is frozen, and imports only cryptography and arithmetic from live code. Its entry points
are `records.decode_record`, `record_checks.find_problems`, `transfer_checks.PendingAmounts` and
`state.PoolState`. `hearthline.compat.conversion` builds live structs from its structs.
"""
