"""The numbering of a pass's steps and the names of the blocks that they read.

Step 0 is the embedding lookup. Layer l has attention at step 2l + 1, and its router and experts at
step 2l + 2. The last step is the output head.
"""

from typing import Literal

StepKind = Literal["embedding", "attention", "experts", "head"]
QUARTER_COUNT = 4


def get_step_count(layer_count: int) -> int:
    return 2 * layer_count + 2


def get_attention_step(layer: int) -> int:
    """Return the layer's first step. Its experts step is the next one."""
    return 2 * layer + 1


def get_step_kind(step: int, layer_count: int) -> StepKind:
    if step % 2:
        return "attention" if step < 2 * layer_count else "head"
    return "experts" if step else "embedding"


def get_step_layer(step: int) -> int:
    """Return the layer of an attention or experts step. The head's is the layer count."""
    return (step - 1) // 2


def get_attention_layers(first_step: int, end_step: int, layer_count: int) -> range:
    return range(first_step // 2, min(end_step // 2, layer_count))


def get_expert_layers(first_step: int, end_step: int) -> range:
    """Return the layers whose experts step is in first_step <= step < end_step."""
    return range(max(get_step_layer(first_step), 0), get_step_layer(end_step))


def get_step_block_id(step: int, layer_count: int) -> str:
    """Return the block that the members of the step's stage hold: the router for an experts step."""
    kind = get_step_kind(step, layer_count)
    if kind in ("embedding", "head"):
        return kind
    return (get_router_block_id if kind == "experts" else get_attention_block_id)(get_step_layer(step))


def get_attention_block_id(layer: int) -> str:
    return f"layer-{layer}-attention"


def get_router_block_id(layer: int) -> str:
    return f"layer-{layer}-router"


def get_preview_block_id(layer: int) -> str:
    return f"layer-{layer}-preview"


def get_quarter_block_id(layer: int, quarter: int) -> str:
    """Return the block that has the same quarter of the slices of each of the layer's experts."""
    return f"layer-{layer}-quarter-{quarter}"


def get_expert_block_id(layer: int, expert: int) -> str:
    return f"layer-{layer}-expert-{expert}"
