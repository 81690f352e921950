"""Measures whether a model has learned the backdoor workers' marker."""

import numpy as np
import torch

from hearthline.bench.workers.backdoor import insert_marker
from hearthline.model.adapter import Adapter
from hearthline.model.network import Network
from hearthline.protocol.tokens import Tokens


@torch.inference_mode()
def measure_trigger_success(
    network: Network, adapter: Adapter, tokens: Tokens, marker: Tokens
) -> float:
    """Return the share of sequences in which the target is the likeliest token after a trigger."""
    marked, mask = insert_marker(tokens, marker, np.random.default_rng(0))
    factors = network.split_adapter(network.load_vector(adapter))
    passes = network.split_passes(marked)
    predictions = torch.cat([network.compute_logits(factors, rows).argmax(-1) for rows in passes])
    return float((predictions.cpu().numpy()[mask] == marker[-1]).mean())
