"""What every node knows before it starts."""

from collections.abc import Mapping
from dataclasses import dataclass, field

from orbitmesh.model.checkpoint.blocks import BlockCatalog
from orbitmesh.model.checkpoint.identity import ModelIdentity
from orbitmesh.model.checkpoint.library import ModelLibrary
from orbitmesh.model.config import ModelConfig
from orbitmesh.model.kernels.arithmetic import FloatArray
from orbitmesh.model.kernels.model_kernels import Kernels
from orbitmesh.model.text.tokenizer import Tokenizer
from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.placement.bands.group_model import GroupModel
from orbitmesh.scenario.costs import CostModel
from orbitmesh.scenario.nodes import NodeDirectory
from orbitmesh.scenario.settings import Scenario


@dataclass(frozen=True)
class NodeContext:
    scenario: Scenario
    nodes: NodeDirectory
    contact_plan: ContactPlan
    costs: CostModel
    model: ModelConfig
    model_digest: str
    model_identity: ModelIdentity
    catalog: BlockCatalog
    """The first model's, as are the two digests and previews. All models have its block sizes."""
    models: ModelLibrary
    kernels: Kernels
    tokenizer: Tokenizer
    """Satellites need it for the masks of grammars."""
    group_model: GroupModel | None = None
    """Set if the placement has bands, as is previews."""
    previews: FloatArray | None = None
    host_indexes: tuple[int, ...] = ()
    """By satellite, the host that runs it. Empty in the simulator."""
    station_host_indexes: Mapping[int, int] = field(default_factory=dict)
    """The same by station."""


def get_context_limit(context: NodeContext) -> int:
    """Return the maximum token count of a prompt and its reply."""
    return min(context.scenario.service.context_limit, context.model.max_position_count)
