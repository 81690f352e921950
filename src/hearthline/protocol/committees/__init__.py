"""The validators' tasks: draws, quorums, disputes, sums and audits."""
