"""A launcher's part in rollouts: the operator's requests, and the loading of the models on its host."""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress

from pydantic import BaseModel, ConfigDict, Field

from orbitmesh.errors import UsageError
from orbitmesh.model.checkpoint.hub import resolve_source
from orbitmesh.model.checkpoint.identity import FIRST_MODEL
from orbitmesh.model.checkpoint.loading import Checkpoint, load_checkpoint
from orbitmesh.protocol.lane_records import add_checksums
from orbitmesh.protocol.rollouts import ROLLOUT_KEY, ModelEntry, Rollout, RolloutSnapshot, encode_models
from orbitmesh.protocol.transactions import Transaction, TransactionResult
from orbitmesh.runtime.common.rollouts import (
    create_rollout_transaction,
    is_rollout_pending,
    start_rollout,
    stop_rollout,
)
from orbitmesh.runtime.host.host_assignment import Layout
from orbitmesh.runtime.host.model_files import ModelFiles
from orbitmesh.runtime.host.state_directory import StateDirectory
from orbitmesh.runtime.launcher.cluster import Cluster
from orbitmesh.runtime.launcher.model_exchange import ModelExchange
from orbitmesh.store.interface import StoreClient, StoreUnavailableError
from orbitmesh.store.retries import retry_store_call

logger = logging.getLogger(__name__)

POLL_INTERVAL_S = 0.5
RETRY_INTERVAL_S = 15.0


class DeploymentRequest(BaseModel):
    """The body of POST /deployments."""

    model_config = ConfigDict(frozen=True, extra="forbid", strict=True)
    model: str = Field(min_length=1, max_length=1024, pattern=r"^[^\x00]*$")


class HostRollouts:
    """Methods raise UsageError for a bad request, and StoreUnavailableError."""

    def __init__(self, cluster: Cluster, state: StateDirectory, store: StoreClient, layout: Layout) -> None:
        assert isinstance(cluster.deployment.context.models, ModelFiles)
        self._files = cluster.deployment.context.models
        self._deployment = cluster.deployment
        self._plans = cluster.plans
        self._state = state
        self._store = store
        self._host_name = layout.local_host.name
        self._local_host = cluster.local_host
        self.exchange = ModelExchange(self._files, layout)
        self._saved_models: dict[str, ModelEntry] = {}
        self._previous_snapshot = state.manifest.rollout_snapshot
        """That of the previous launch."""
        self._saved_snapshot: RolloutSnapshot | None = None
        self._unsaved_snapshot: RolloutSnapshot | None = None
        self._lock = asyncio.Lock()
        """Held while the model files may differ from the record."""

    async def deploy_model(self, request: DeploymentRequest) -> None:
        async with self._lock:
            checkpoint, source = await asyncio.to_thread(self._load_model, request.model)
            await self._update_record(
                lambda: start_rollout(self._deployment, self._plans, checkpoint, source)
            )

    async def cancel_rollout(self) -> None:
        await self._update_record(lambda: stop_rollout(self._plans))

    async def follow_record(self) -> None:
        """Load the models that another host's request, or an earlier start, has put in the record."""
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            if not await self._try_apply_record():
                await asyncio.sleep(RETRY_INTERVAL_S)

    async def prepare_preload(self) -> None:
        """Load the lanes' models, and save the snapshot. Satellites fetch what the preload then lacks."""
        with suppress(StoreUnavailableError):
            self._plans.add_plans(await self._execute_transaction(self._plans.create_read_transaction()))
        await self._try_apply_record()

    def has_missed_rollout(self) -> bool:
        """Return whether a lane has changed its model since this host last followed the record."""
        models = self._previous_snapshot.lane_models if self._previous_snapshot else {}
        return any(
            plan.model != models.get(plan.lane, FIRST_MODEL) for plan in self._plans.get_current_plans()
        )

    def _has_current_record(self) -> bool:
        """A full store delays transfer_operator_records, so the record may name another deployment."""
        return bool(self._plans.records) and not self._plans.foreign_deployment

    async def _try_apply_record(self) -> bool:
        try:
            if self._has_current_record() and not self._plans.is_rollout_damaged:
                await self._load_missing_models()
                await self._save_model_entries()
        except (UsageError, StoreUnavailableError, OSError) as error:
            logger.error("cannot follow the rollout: %s", error)
            return False
        return True

    async def _save_model_entries(self) -> None:
        """The store lacks those of the record's models after an upgrade, or a restore of an older backup."""
        if (models := self._plans.rollout.models) != self._saved_models:
            await self._store.execute([Transaction(writes=add_checksums(encode_models(models)))])
            self._saved_models = models

    async def _load_missing_models(self) -> None:
        async with self._lock:
            rollout = self._plans.rollout
            self._save_snapshot(rollout)
            models = [rollout.target_model]
            if is_rollout_pending(self._plans):
                models += [plan.model for plan in self._plans.get_current_plans()]
            self._files.retain_models([rollout.model, rollout.previous_model])
            for model in dict.fromkeys(models):
                if not self._files.has_model(model):
                    await self._load_recorded_model(rollout, model)
            self._local_host.model_error = None

    def _save_snapshot(self, rollout: Rollout) -> None:
        """For the preload, and for the restore of a backup of format 1."""
        snapshot = RolloutSnapshot(
            rollout, {plan.lane: plan.model for plan in self._plans.get_current_plans()}
        )
        if snapshot != self._saved_snapshot:
            manifest = self._state.manifest
            manifest.rollout_deployment = rollout.deployment or manifest.rollout_deployment
            manifest.rollout_snapshot = snapshot
            try:
                self._state.save_manifest()
                self._saved_snapshot = snapshot
            except OSError as error:  # The rollout must still get its model, or the reason why it has none.
                if snapshot != self._unsaved_snapshot:
                    logger.error("cannot save the rollout in the state directory: %s", error)
                self._unsaved_snapshot = snapshot

    async def _load_recorded_model(self, rollout: Rollout, model: str) -> None:
        source = rollout.models[model].source
        try:
            await asyncio.to_thread(self._load_model, source)
            if not self._files.has_model(model):
                raise UsageError(f"model {source} has other weights than when it was deployed; restore them")
        except UsageError as error:
            if await self.exchange.fetch_model(model):
                logger.warning("copied the model from another host, because: %s", error)
                return
            message = self._local_host.model_error = f"host {self._host_name!r}: {error}"
            if model == rollout.model and is_rollout_pending(self._plans):
                await self._update_record(lambda: stop_rollout(self._plans, message))
            raise

    def _load_model(self, source: str) -> tuple[Checkpoint, str]:
        """Also return the source by which other hosts find the model."""
        try:
            checkpoint = load_checkpoint(source)
            self._deployment.add_model(checkpoint)
            return checkpoint, resolve_source(source)
        except OSError as error:
            raise UsageError(f"model {source}: {error}; check it and the state directory's space") from error

    async def _update_record(self, create_rollout: Callable[[], Rollout]) -> None:
        is_written, written_value = False, None
        while True:
            self._plans.add_plans(await self._execute_transaction(self._plans.create_read_transaction()))
            # If a write applied and its reply was lost, its retry has failed the condition.
            if is_written or (written_value and written_value == self._plans.rollout_value):
                return
            if not self._has_current_record():
                raise UsageError("the cluster is still starting; wait for its 'ready' line")
            if self._plans.is_rollout_damaged:
                raise UsageError(f"{ROLLOUT_KEY} is damaged; retry when a leading controller has rebuilt it")
            transaction = create_rollout_transaction(self._plans, create_rollout())
            written_value = transaction.writes[ROLLOUT_KEY]
            is_written = (await self._execute_transaction(transaction)).succeeded

    async def _execute_transaction(self, transaction: Transaction) -> TransactionResult:
        """Outlast an election of the store. transaction only reads, or is conditional on the record."""
        return (await retry_store_call(lambda: self._store.execute([transaction])))[0]
