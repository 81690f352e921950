"""Runs a pool with another inner optimizer (journal/inner-optimizer.md).

Usage: python -m benchmarks.inner_optimizers OPTIMIZER --options '{"learning_rate": 0.004}'
"""

import torch

from benchmarks.learning_runs import ROUND_COUNT, run_pool
from benchmarks.scoring_setup import build_parser, start_study
from hearthline.model import training


class Adam:
    def __init__(self, network):
        self.first, self.second = (torch.zeros(network.spec.value_count) for _ in range(2))
        self.step_count = 0

    def transform_gradient(self, gradient):
        self.step_count += 1
        first = self.first.lerp_(gradient, 0.5) / (1 - 0.5**self.step_count)
        second = self.second.lerp_(gradient.square(), 0.01) / (1 - 0.99**self.step_count)
        gradient.copy_(first / (second.sqrt() + 1e-8))


class Muon:
    def __init__(self, network):
        self.network = network
        self.momentum = torch.zeros(network.spec.value_count)

    def transform_gradient(self, gradient):
        gradient.copy_(self.momentum.lerp_(gradient, 0.5))
        for name, part in self.network.split_adapter(gradient).items():
            rows = part if "lora_A" in name else part.T
            gram = rows @ rows.T
            values, vectors = torch.linalg.eigh(gram / (gram.diagonal().mean() + 1e-30))
            orthogonal = (vectors * (values + 0.01).rsqrt()) @ vectors.T @ rows
            rows.copy_(orthogonal / (orthogonal.square().mean().sqrt() + 1e-20))


OPTIMIZERS = {"adam": Adam, "muon": Muon, "preconditioner": None}


def main():
    parser = build_parser(__doc__.splitlines()[0])
    parser.add_argument("optimizer", choices=OPTIMIZERS)
    parser.add_argument("--workers", type=int, default=16)
    arguments = parser.parse_args()
    if optimizer := OPTIMIZERS[arguments.optimizer]:
        run_steps = training.run_steps
        training.run_steps = lambda network, _, *rest: run_steps(network, optimizer(network), *rest)
    counts = [arguments.workers] * ROUND_COUNT
    result = run_pool(*start_study(arguments), counts, arguments.processes)
    paid_share = sum(item["paid_count"] for item in result["rounds"]) / sum(counts)
    print(f"{arguments.optimizer} {arguments.options}: {result['loss']:.4f}, paid {paid_share:.1%}")


if __name__ == "__main__":
    main()
