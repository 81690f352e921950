"""Training, shard proofs and losses with transformers and PEFT, from docs/http-api.md."""

import numpy as np
import peft
import torch
import transformers
from wire import expand_seed, split_vector


def draw_signs(shard_seed, key, label, row_count, width):
    data = expand_seed(shard_seed, -(-row_count * width // 8), "proof", label, key)
    bits = np.unpackbits(np.frombuffer(data, np.uint8))[: row_count * width]
    return torch.tensor(bits.reshape(row_count, width) * 2.0 - 1, dtype=torch.float32)


class PeftModel:
    """The pool's base model in `base_directory`, with the adapter that `spec` describes."""

    def __init__(self, spec, base_directory):
        self._spec = spec
        transformers.logging.disable_progress_bar()
        base = transformers.AutoModelForCausalLM.from_pretrained(
            base_directory, dtype=torch.float32
        )
        config = peft.LoraConfig(
            r=spec["rank"], lora_alpha=spec["alpha"], target_modules=spec["target_modules"]
        )
        self._model = peft.get_peft_model(base, config)
        base.get_output_embeddings().register_forward_pre_hook(self._save_hidden_state)

    def _save_hidden_state(self, _module, inputs):
        self._hidden_state = inputs[0]

    def _load_adapter(self, adapter):
        arrays = split_vector(self._spec, adapter.astype(np.float32))
        tensors = {name: torch.tensor(array) for name, array in arrays.items()}
        assert not peft.set_peft_model_state_dict(self._model, tensors).unexpected_keys

    def _flatten_tensors(self, tensors):
        return np.concatenate(
            [tensors[item["name"]].numpy().ravel() for item in self._spec["layout"]]
        )

    def _predict_tokens(self, adapter, tokens):
        self._load_adapter(adapter)
        batch = torch.tensor(tokens, dtype=torch.int64)
        log_probabilities = self._model(input_ids=batch).logits[:, :-1].log_softmax(2)
        losses = -log_probabilities.gather(2, batch[:, 1:, None])[..., 0].double().mean(1)
        return losses, log_probabilities

    @torch.no_grad()
    def predict_tokens(self, adapter, tokens):
        """Return the mean loss of each sequence, and the log-probabilities at each position."""
        return self._predict_tokens(adapter, tokens)

    def compute_loss(self, adapter, tokens):
        return self.predict_tokens(adapter, tokens)[0].mean().item()

    def compute_gradient(self, adapter, tokens, objective=lambda losses, _: losses.mean()):
        """Return the flat gradient of `objective`, which takes the results of `predict_tokens`."""
        self._model.zero_grad()
        objective(*self._predict_tokens(adapter, tokens)).backward()
        parameters = self._model.named_parameters()
        return self._flatten_tensors(
            {name.replace(".default", ""): p.grad for name, p in parameters}
        )

    def train_update(self, adapter, tokens, shard_seed, key):
        """Return the unrounded update in int16 units, and the proof of `key` for `tokens`."""
        self._load_adapter(adapter)
        spec, model, proofs = self._spec, self._model, []
        parameters = [parameter for parameter in model.parameters() if parameter.requires_grad]
        optimizer = torch.optim.Adam(parameters, lr=spec["learning_rate"], fused=True)
        for batch in torch.tensor(tokens, dtype=torch.int64).split(spec["training_batch_size"]):
            embeddings = model.get_input_embeddings()(batch).requires_grad_()
            loss = model(inputs_embeds=embeddings, labels=batch).loss
            signs = draw_signs(shard_seed, key, "hidden", *self._hidden_state.shape[1:])
            objective = (self._hidden_state * signs).sum()
            (gradient,) = torch.autograd.grad(objective, embeddings, retain_graph=True)
            signs = draw_signs(shard_seed, key, "embedding", 8, gradient.shape[2])
            proofs.append(np.packbits((gradient @ signs.T > 0).numpy(), axis=2)[..., 0])
            optimizer.zero_grad()
            loss.backward()
            optimizer.step()
        tensors = peft.get_peft_model_state_dict(model, save_embedding_layers=False)
        trained = self._flatten_tensors(tensors)
        return (trained - adapter) * 2.0 ** spec["scale_exponent"], np.concatenate(proofs)
