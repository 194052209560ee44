# Qwen2-MoE and Qwen3-MoE, and whose dimensions are charged

Only Mixtral and Granite loaded. And `plan lumara` gave Granite 862 ms per token, because it charged the dimensions that the stand-in stands for.

## The families (7fb9fdd)

Head norms, attention biases, YaRN and gates without renormalization are options of the existing kernels. Mixtral and Granite keep their blocks,
digests and output bits.

Qwen2's shared expert is cut into experts of the routed size, which the router always chooses. An expert's output is a sum over its
columns, so the parts add up to the whole, and the last one is padded. Executors, planners and charges then need no new step or block type,
which is what a separate shared block would have cost. Qwen1.5-MoE-A2.7B, top-4 of 60 with a shared size of 5,632 = 4 × 1,408, becomes top-8 of 64.
The price is the padding where the sizes do not divide. Dense layers are refused.

`transformers` initializes gains to 1 and biases to 0, so a random checkpoint would pass with both ignored. The tests draw them at random.
No published Qwen weights were run.

## Dimensions (8209fb3)

`cost_model.source = "auto"` charges a model its own dimensions, and the stand-in the scenario's. A stand-in is recognized by its sizes,
because existing ones have no marker in their files.

Without small local weights, `plan` assumes uniform routing and says so. It cannot foresee a hot expert then.

| `plan lumara` from `config.json` | Charged weights | p50 / p99 per token, calculated | Run time, measured on one core |
| --- | --- | --- | --- |
| Granite 3.1 1B-A400M | 1.38 GB | 131 / 153 ms | 7 s |
| The dimensions of Qwen3-30B-A3B | 30.5 GB | 679 / 756 ms | 9 s |
