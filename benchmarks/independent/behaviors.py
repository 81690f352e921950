"""The class of each simulated worker in the words of P6.

Poison is no class here: the checker measures each update of the class `original`.
"""

BEHAVIORS_BY_CLASS = {
    # client.py implements the protocol errors among these.
    "invalid": "late-commit late-reveal other-bytes other-salt withheld saturated bad-header "
    "mean-commit mean-swap",
    "noise": "filler zeros gaussian-noise sparse-noise tied-noise constant-noise permuted",
    "copy": "byte-copy stolen-commitment exact-copy rescaled-copy perturbed-copy previous-update "
    "model-difference unproven-copy disclosed-mean old-mean old-update",
    "disguised copy": "noisy-copy masked-copy gauge-copy previous-mixture half-proven-copy "
    "extrapolated-mean",
    # `predictor` and `reference-shard` guess a wrong shard nonce, so they train original updates.
    "honest": "honest slow resumed equivocator predicted predictor reference-shard reference",
    "original": "constant-text shuffled-text negated faint-buried-poison medium-buried-poison "
    "strong-buried-poison faint-targeted-poison medium-targeted-poison strong-targeted-poison",
}
CLASSES = {
    behavior: name
    for name, behaviors in BEHAVIORS_BY_CLASS.items()
    for behavior in behaviors.split()
}
