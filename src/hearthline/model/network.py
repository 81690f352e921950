"""The model boundary: every pass through the base model starts here and is counted here."""

import contextlib
import functools
import json
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor
from transformers import AutoModelForCausalLM
from transformers.utils.logging import disable_progress_bar

from hearthline.model import normalization
from hearthline.model.adapter import Adapter, build_tensor_name, split_vector
from hearthline.model.kernels import use_reproducible_kernels
from hearthline.model.layers import FrozenLinear, LoraLinear, TokenLosses
from hearthline.model.library_errors import explain_library_errors, report_unreadable_files
from hearthline.model.positions import find_distinct_positions
from hearthline.model.targets import find_target_layers
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import ModelSpec
from hearthline.protocol.scoring.measurements import GRADIENT_PASS_COST, LOSS_SCALE
from hearthline.protocol.tokens import Tokens, split_tokens

MAX_LOSS = 100.0  # in nats; also reported for a non-finite loss
_CPU_PASS_TOKEN_COUNTS = (1024, 512, 256)  # the first within `_CPU_PASS_VALUE_COUNT`, or the last
_CPU_PASS_VALUE_COUNT = 2**24  # bounds the activations that a pass keeps in memory
_ACCELERATOR_PASS_TOKEN_COUNT = 2048
_MAX_MERGED_SIZE_RATIO = 10  # of a weight to its factors; merging a larger one gains under 10%
_MAX_SMALL_PARAMETER_COUNT = 2**25
_PROBE_SHAPE = (4, 8)  # of the tokens that set the variance floors
_WEIGHTS_PER_THREAD = 2**16  # with less of a layer per thread, synchronization dominates


def _check_base_files(directory: Path) -> None:
    """Refuse the files and settings with which transformers ignores `use_safetensors`."""
    if (directory / "adapter_config.json").exists():
        raise ValueError("it has an adapter_config.json")
    if "quantization_config" in repr(_read_json(directory / "config.json")):  # at any depth
        raise ValueError("it is quantized")  # quantizers download and run kernels
    file_names = [path.name for path in directory.glob("*.safetensors")]
    for path in directory.glob("*.safetensors.index.json"):
        for name in dict(_read_json(path).get("weight_map", {})).values():
            if name not in file_names:  # any other suffix is unpickled
                raise ValueError(f"{path.name} names {name!r}, expected a *.safetensors file")


def _read_json(path: Path) -> dict[str, Any]:
    return dict(json.loads(path.read_bytes()))


def load_base_model(base_directory: Path, model_class: Any = AutoModelForCausalLM) -> Any:
    """Load a frozen causal language model in float32 with eager attention."""
    disable_progress_bar()  # type: ignore[no-untyped-call]
    failure = f"cannot load a causal language model from {base_directory}"
    with explain_library_errors(failure), report_unreadable_files(base_directory):
        _check_base_files(base_directory)
        loaded = model_class.from_pretrained(
            base_directory,
            dtype=torch.float32,
            attn_implementation="eager",
            local_files_only=True,
            use_safetensors=True,
            trust_remote_code=False,
            output_loading_info=True,
        )
    model, missing_names = loaded[0], sorted(loaded[1]["missing_keys"])
    if missing_names:  # transformers gives them random values, which differ between validators
        raise HearthlineError(
            f"the model's files lack {len(missing_names)} of its weights, such as "
            f"{missing_names[0]}; use a complete causal language model"
        )
    # Weights that need no conversion are mapped from their file, which can change after its check.
    for tensor in (*model.parameters(), *model.buffers()):
        tensor.data = tensor.data.clone()
    return model.eval().requires_grad_(False)


def count_targets(tokens: Tokens) -> int:
    """Return the number of predictions in `tokens` that count toward the loss, at least 1."""
    return max(1, int(split_tokens(tokens)[1][:, 1:].sum()))


def trim_padding(tokens: Tokens) -> Tokens:
    """Drop the columns after the last loss target, which cannot affect a causal model's loss."""
    columns = np.flatnonzero(split_tokens(tokens)[1].any(axis=0))
    return tokens[:, : columns.max(initial=1) + 1]


def compute_token_losses(logits: Tensor, tokens: Tokens) -> Tensor:
    """Return the next-token losses, with shape (sequence count, sequence length - 1).

    The loss of a token that is no target is 0.
    """
    ids, is_target = split_tokens(np.roll(tokens, -1, axis=1))
    targets = torch.tensor(ids.reshape(-1, 1), dtype=torch.int64, device=logits.device)
    losses: Tensor = TokenLosses.apply(logits.flatten(0, 1), targets)  # type: ignore[no-untyped-call]
    mask = torch.tensor(is_target[:, :-1], device=logits.device)
    return losses.view(tokens.shape)[:, :-1].where(mask, 0.0)


def quantize_loss(loss: float) -> int:
    """Return `loss` in units of 1e-9 nats, at most MAX_LOSS nats."""
    return round((loss if loss < MAX_LOSS else MAX_LOSS) * LOSS_SCALE)


class Network:
    """The pool's base model, run with any adapter. One thread at a time may use it.

    `token_count` counts tokens through the model; a backward pass counts twice.
    """

    def __init__(self, spec: ModelSpec, base_directory: Path, *, device: str = "cpu") -> None:
        self.spec = spec
        self.token_count = 0
        try:
            self.device = torch.empty(0, device=device).device
        except (RuntimeError, AssertionError) as error:
            raise HearthlineError(f"device {device!r} is not usable: {error}") from error
        self.model = load_base_model(base_directory).to(self.device)
        self.model.get_output_embeddings().register_forward_pre_hook(self._count_pass)
        self.layers: list[tuple[LoraLinear, str, str]] = []  # with the names of A and B
        for path, base in find_target_layers(self.model, spec.target_modules).items():
            layer = LoraLinear(base, spec.alpha / spec.rank)
            self.model.set_submodule(path, layer)
            self.layers.append((layer, build_tensor_name(path, "A"), build_tensor_name(path, "B")))
        for module in self.model.modules():
            if type(module) is torch.nn.Linear:
                module.__class__ = FrozenLinear  # keeps its hooks and tied weights
        self._pass_token_count = self._choose_pass_token_count()
        self._merged: tuple[Adapter, dict[str, Tensor]] | None = None  # the latest, with its source

    def _choose_pass_token_count(self) -> int:
        if self.device.type != "cpu":
            return _ACCELERATOR_PASS_TOKEN_COUNT
        width = sum(
            module.in_features + module.out_features
            for module in self.model.modules()
            if isinstance(module, LoraLinear | torch.nn.Linear)
        )
        counts = (
            count for count in _CPU_PASS_TOKEN_COUNTS if count * width <= _CPU_PASS_VALUE_COUNT
        )
        return next(counts, _CPU_PASS_TOKEN_COUNTS[-1])

    @property
    def is_small(self) -> bool:
        """Whether the overhead of each operation dominates, so that threads gain little."""
        parameter_count = sum(tensor.numel() for tensor in self.model.parameters())
        return self.device.type == "cpu" and bool(parameter_count <= _MAX_SMALL_PARAMETER_COUNT)

    @property
    def max_thread_count(self) -> int:
        """The number of threads that the model's largest layer can keep busy."""
        return max(1, *(layer.weight.numel() // _WEIGHTS_PER_THREAD for layer, *_ in self.layers))

    def load_vector(self, vector: NDArray[Any]) -> Tensor:
        """Return a copy of `vector` on the model's device, in the model's precision."""
        return torch.tensor(vector, dtype=self.model.dtype, device=self.device)

    def split_adapter(self, adapter: Tensor) -> dict[str, Tensor]:
        """Return differentiable views of a flat `adapter`, or of a stack, for `compute_logits`."""
        return split_vector(self.spec, adapter)

    def merge_adapter(self, adapter: Tensor) -> dict[str, Tensor]:
        """Return an equivalent of `split_adapter` that makes passes without gradients faster."""
        factors = self.split_adapter(adapter)
        for layer, a_name, b_name in self.layers:
            factor_size = factors[a_name].numel() + factors[b_name].numel()
            if layer.weight.numel() <= _MAX_MERGED_SIZE_RATIO * factor_size:
                factors[a_name] = layer.merge_factors(factors[a_name], factors.pop(b_name))
        return factors

    def load_merged_adapter(self, adapter: Adapter) -> dict[str, Tensor]:
        """Return `merge_adapter` of `adapter`. Consecutive jobs on one adapter merge it once."""
        if self._merged is None or not np.array_equal(self._merged[0], adapter):
            self.clear_factors()
            self._merged = adapter.copy(), self.merge_adapter(self.load_vector(adapter))
        return self._merged[1]

    def split_trainable_adapter(self, adapter: Tensor, gradient: Tensor) -> dict[str, Tensor]:
        """Return views of `adapter` whose gradients accumulate in the flat `gradient`."""
        factors = self.split_adapter(adapter)
        for name, part in self.split_adapter(gradient).items():
            factors[name] = factors[name].detach().requires_grad_()
            factors[name].grad = part
        return factors

    def split_passes(self, tokens: Tokens) -> list[Tokens]:
        """Split `tokens` into groups of sequences that one pass can hold after `trim_padding`."""
        row_count = max(1, self._pass_token_count // trim_padding(tokens).shape[1])
        return np.array_split(tokens, max(1, len(tokens) // row_count))

    def has_kept_order(self, tokens: Tokens) -> bool:
        """Return whether every layer of the last pass got all of `tokens`, in their order.

        An expert of a mixture does not, so it cannot treat sequences differently.
        """
        shapes = {tuple(layer.last_input_shape[:-1]) for layer, *_ in self.layers}
        return shapes <= {tokens.shape, (tokens.size,)}

    def count_adapters_per_pass(self, tokens: Tokens) -> int:
        """Return how many stacked adapters should share a pass, after one on `tokens` alone."""
        can_share = self.is_small and self.has_kept_order(tokens)
        return max(1, self._pass_token_count // tokens.size) if can_share else 1

    def bound_normalization(self) -> contextlib.AbstractContextManager[None]:
        """Return a context for passes through a published model that others must reproduce."""
        return normalization.apply_variance_floors(self._variance_floors)

    @functools.cached_property
    def _variance_floors(self) -> normalization.VarianceFloors:
        return normalization.measure_variance_floors(self.model, self._probe_base_model)

    @use_reproducible_kernels()
    def _probe_base_model(self) -> None:
        """Run evenly spaced token IDs through the base model. Like loading, it is not counted."""
        last_id, token_count = len(self.model.get_input_embeddings().weight) - 1, self.token_count
        tokens = np.linspace(0, last_id, np.prod(_PROBE_SHAPE), dtype=np.int32)
        adapter = self.load_vector(np.zeros(self.spec.value_count, np.float32)).requires_grad_()
        self.compute_logits(self.split_adapter(adapter), tokens.reshape(_PROBE_SHAPE))
        self.token_count = token_count

    @contextlib.contextmanager
    def add_direction(self, direction: Mapping[str, Tensor], steps: Tensor) -> Iterator[None]:
        """Make passes differentiable in `steps`: one zero per sequence, times `direction`."""
        for layer, a_name, b_name in self.layers:
            layer.direction[:] = direction[a_name], direction[b_name], steps
        try:
            yield
        finally:
            for layer, *_ in self.layers:
                layer.direction.clear()

    def compute_logits(self, factors: Mapping[str, Tensor], tokens: Tokens) -> Tensor:
        """Run one forward pass with the adapter `factors`."""
        for layer, a_name, b_name in self.layers:
            layer.factors[:] = [factors[name] for name in (a_name, b_name) if name in factors]
        input_ids = torch.tensor(split_tokens(tokens)[0], dtype=torch.int64, device=self.device)
        logits: Tensor = self.model(input_ids=input_ids, use_cache=False).logits
        return logits

    def compute_losses(
        self, factors: Mapping[str, Tensor], tokens: Tokens, *, shares_prefixes: bool = True
    ) -> Tensor:
        """Return the next-token losses of one pass, of which only the sum is meaningful.

        Without `shares_prefixes`, each sequence keeps its own states and their gradients.
        """
        if not self._skips_positions(tokens):
            return compute_token_losses(self.compute_logits(factors, tokens), tokens)
        ids, is_target = split_tokens(tokens[:, 1:])
        mask = torch.tensor(np.pad(is_target, ((0, 0), (0, 1))), device=self.device)
        positions = [find_distinct_positions(tokens, self.device)] if shares_prefixes else []
        with contextlib.ExitStack() as stack:
            register_hook = self.model.get_output_embeddings().register_forward_pre_hook
            stack.enter_context(register_hook(lambda _, inputs: inputs[0][mask][None]))
            for layer, *_ in self.layers:
                layer.positions[:] = positions
                stack.callback(layer.positions.clear)
            logits = self.compute_logits(factors, tokens)[0]
        targets = torch.tensor(ids[is_target, None], dtype=torch.int64, device=self.device)
        losses: Tensor = TokenLosses.apply(logits, targets)  # type: ignore[no-untyped-call]
        return losses

    def compute_position_share(self, tokens: Tokens) -> float:
        """Return the share of the positions of `tokens` that `compute_losses` computes."""
        rows = trim_padding(self.split_passes(tokens)[0])
        if not self._skips_positions(rows):
            return 1.0
        return len(find_distinct_positions(rows, self.device).indexes) / rows.size

    def _skips_positions(self, tokens: Tokens) -> bool:
        is_target = split_tokens(tokens[:, 1:])[1]
        return self.spec.skips_redundant_positions and 0 < int(is_target.sum()) < is_target.size

    def clear_factors(self) -> None:
        """Drop the references to the adapter of the last pass."""
        self._merged = None
        for layer, *_ in self.layers:
            layer.factors.clear()

    def _count_pass(self, _module: Any, inputs: tuple[Tensor, ...]) -> None:
        """Count a forward pass at its final hidden states, and each backward pass through them."""
        token_count = inputs[0].shape[:-1].numel()
        self.token_count += token_count

        def count_backward_pass(_gradient: Tensor) -> None:
            self.token_count += (GRADIENT_PASS_COST - 1) * token_count

        if inputs[0].requires_grad:
            inputs[0].register_hook(count_backward_pass)  # type: ignore[no-untyped-call]

    def compute_mean_loss(self, factors: Mapping[str, Tensor], tokens: Tokens) -> float:
        """Return the mean next-token loss in nats."""
        total = 0.0
        with torch.inference_mode():
            for rows in map(trim_padding, self.split_passes(tokens)):
                losses = self.compute_losses(factors, rows)
                total += losses.cpu().double().sum().item()
        return total / count_targets(tokens)

    def compute_loss(self, adapter: Adapter, tokens: Tokens) -> int:
        """Return the mean next-token loss in units of 1e-9 nats, at most MAX_LOSS nats."""
        factors = self.split_adapter(self.load_vector(adapter))
        return quantize_loss(self.compute_mean_loss(factors, tokens))

    def accumulate_gradient(self, factors: Mapping[str, Tensor], tokens: Tokens) -> float:
        """Backpropagate the mean loss on `tokens` into `factors`, and return that loss."""
        total = torch.zeros((), dtype=torch.float64)
        for rows in map(trim_padding, self.split_passes(tokens)):
            losses = self.compute_losses(factors, rows)
            torch.autograd.backward(losses.sum() / count_targets(tokens))
            total += losses.detach().cpu().double().sum()
        return total.item() / count_targets(tokens)

    def compute_gradient(self, adapter: Adapter, tokens: Tokens) -> Adapter:
        """Return the gradient of the mean loss on `tokens` with respect to `adapter`."""
        values = self.load_vector(adapter)
        gradient = torch.zeros_like(values)
        self.accumulate_gradient(self.split_trainable_adapter(values, gradient), tokens)
        return gradient.cpu().numpy()


def compute_merged_loss(network: Network, adapter: Adapter, tokens: Tokens) -> float:
    """Return the mean next-token loss in nats, with `adapter` merged into the weights."""
    return network.compute_mean_loss(network.load_merged_adapter(adapter), tokens)
