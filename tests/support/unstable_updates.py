"""Updates that amplify rounding errors, and networks that round like other devices."""

import numpy as np
import torch

from hearthline.model.adapter import dequantize_update
from hearthline.model.network import Network

_FACTOR_NAME = "base_model.model.model.layers.{}.mlp.down_proj.lora_{}.weight"
_STEP_COUNT = 300


class PerturbedNetwork(Network):
    """Changes the last 4 bits of each LoRA layer's outputs by `seed`, and passes the self-test."""

    def __init__(self, seed, *arguments, **options):
        super().__init__(*arguments, **options)
        generator = torch.Generator().manual_seed(seed)
        for layer, *_ in self.layers:
            errors = torch.randint(-1, 2, (layer.out_features,), generator=generator) * 2.0**-19
            layer.register_forward_hook(lambda _, __, outputs, scale=1 + errors: outputs * scale)


def cancel_layer_output(network, adapter, values, token, max_offset_norm, layer_index):
    """Return an update near `values` that zeroes a layer's output for a leading `token`.

    The next RMSNorm then amplifies the rounding errors of every sequence that starts with `token`.
    """
    unit, model, captured = 2.0**-network.spec.scale_exponent, network.model.model, {}
    norms = [*(layer.input_layernorm for layer in model.layers[1:]), model.norm]
    modules = {"output": norms[layer_index], "activation": model.layers[layer_index].mlp.down_proj}
    hooks = [
        module.register_forward_pre_hook(
            lambda _, inputs, name=name: captured.update({name: inputs[0][0, 0]})
        )
        for name, module in modules.items()
    ]
    initial = network.load_vector(adapter + dequantize_update(network.spec, values))
    mask, tokens = torch.zeros_like(initial), np.int32([[token]])
    for name, factor in network.split_adapter(mask).items():
        factor.fill_(f".layers.{layer_index}." in name)
    offset, velocity = torch.zeros_like(initial).requires_grad_(), 0
    for step in range(_STEP_COUNT):
        network.compute_logits(network.split_adapter(initial + offset * mask * unit), tokens)
        (gradient,) = torch.autograd.grad(captured["output"].square().mean(), offset)
        with torch.no_grad():
            velocity = gradient / gradient.norm() + 0.9 * velocity
            offset -= velocity * max_offset_norm * 0.01 * 0.0003 ** (step / _STEP_COUNT)
            offset *= min(1, max_offset_norm / float(offset.norm()))
    offset = offset.detach().round()
    a_name, b_name = (_FACTOR_NAME.format(layer_index, factor) for factor in "AB")
    with torch.no_grad():  # removes the quantization error with integer changes of one factor
        factors = network.split_adapter(initial + offset * unit)
        network.compute_logits(factors, tokens)
        output = captured["output"].double()
        increments = (factors[a_name] @ captured["activation"]).double() * unit
        for index in increments.abs().argsort(descending=True):
            counts = (output / increments[index]).round().clamp(-500, 500)
            network.split_adapter(offset)[b_name][:, index] -= counts
            output -= counts * increments[index]
    for hook in hooks:
        hook.remove()
    return (values + offset.numpy()).clip(-32767, 32767).astype(np.int16)
