"""`orbitmesh backup --offline` and `up --accept-stale-store`: a backup of a store that no launcher serves."""

import asyncio
import logging
from collections.abc import AsyncIterator, Iterator, Mapping
from contextlib import AsyncExitStack, asynccontextmanager, contextmanager
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple

from orbitmesh.errors import UsageError
from orbitmesh.runtime.host.state_directory import (
    DATABASE_NAME,
    LOCK_NAME,
    StateDirectory,
    read_store_access,
)
from orbitmesh.runtime.host.store_migration import (
    ANY_NAME,
    plan_migration,
    read_evidence_by_store,
    read_sqlite_generation,
)
from orbitmesh.runtime.launcher.store.backups import get_tls_files
from orbitmesh.runtime.launcher.store.output_files import (
    check_backup_path,
    create_output_file,
    get_temporary_directory,
)
from orbitmesh.runtime.launcher.store.restores import create_pending_restore
from orbitmesh.runtime.launcher.store.store_copies import (
    StoreCopy,
    copy_sqlite_files,
    open_etcd_copy,
    open_external_store,
    open_sqlite_copy,
)
from orbitmesh.scenario.nodes import STORE_COUNT
from orbitmesh.store.backup import StoreReader, is_store_initialized, write_backup
from orbitmesh.store.etcd.log import LogPosition, read_log_position
from orbitmesh.store.etcd.members import DATA_DIRECTORY_NAME
from orbitmesh.store.etcd.tls import TlsFiles
from orbitmesh.store.interface import (
    ACCEPT_LOSS_OPTION,
    ACCEPT_OPTION,
    StoreRefusedError,
    StoreUnavailableError,
)
from orbitmesh.store.witness import StorePosition

logger = logging.getLogger(__name__)


class _Source(NamedTuple):
    """The most advanced readable data of a store on one host."""

    reader: StoreReader | None
    description: str
    loss: str
    """Why it may lack confirmed writes, or ""."""
    position: StorePosition | None = None


def export_store(state_path: Path, backup_path: Path, store_id: str, is_loss_accepted: bool) -> str:
    """Return a report for the operator. store_id defaults to the store that the directory has last served."""
    if not (state_path / LOCK_NAME).exists():
        raise UsageError(f"--state-directory is {state_path}: no cluster has run there; give that of `up`")
    check_backup_path(backup_path, state_path)
    state, copy_parent = StateDirectory(state_path, is_read_only=True), get_temporary_directory(backup_path)
    with _convert_copy_error(copy_parent):
        unmigrated_ids = plan_migration(state, ANY_NAME, partial(_read_copied_generation, copy_parent))
    store_id = store_id or state.find_store_id()
    if store_id not in (store_ids := state.list_store_ids().union(unmigrated_ids.values())):
        raise UsageError(
            f"--state-directory is {state_path}: the store {store_id!r} is not among its stores "
            f"{sorted(store_ids)}; use another host, or another --store-id"
        )
    store, tls = state.manifest.store, None
    if "://" in store:
        access = read_store_access(state_path)
        store, tls = access.url, get_tls_files(access)

    data_paths = _list_data(state, store_id, unmigrated_ids)

    async def export_source() -> str:
        async with _open_source(state, store_id, data_paths, store, tls, copy_parent) as source:
            if source.loss and not is_loss_accepted:
                raise UsageError(
                    f"{source.description} {source.loss}; export a host that is further advanced, or add "
                    f"{ACCEPT_LOSS_OPTION}"
                )
            with create_output_file(backup_path) as file:
                position = None if is_loss_accepted else source.position
                entry_count = await write_backup(source.reader, file, position)
            report = f"wrote {entry_count} entries of the store {store_id} to {backup_path}"
            report += f" from {source.description}"
            return f"{report}, which {source.loss}" if source.loss else report

    report = asyncio.run(export_source())
    member_paths = {path.parent for path in data_paths if path.name != DATABASE_NAME}
    if 0 < len(member_paths) < STORE_COUNT:  # This host's witness can be as old as its log.
        report += "\nexport the other members' hosts too, and restore the highest log term, and then index"
    return report


def stage_stale_store(state: StateDirectory, store: str, tls: TlsFiles | None) -> None:
    """If the store lacks confirmed writes, stage what it has as a restore. store is the value of --store."""

    async def stage_source() -> None:
        stale_id = state.find_store_id()
        data_paths = _list_data(state, stale_id, {})
        async with _open_source(state, stale_id, data_paths, store, tls, state.path) as source:
            if not source.loss:
                return
            with create_pending_restore(state) as (store_id, file):
                await write_backup(source.reader, file)
                state.manifest.accepted_store_id = store_id
                state.save_manifest()
            loss = f"{source.description} {source.loss}"
            logger.warning("%s: %s; continuing in the new store %s", ACCEPT_OPTION, loss, store_id)

    asyncio.run(stage_source())


@asynccontextmanager
async def _open_source(
    state: StateDirectory,
    store_id: str,
    data_paths: list[Path],
    store: str,
    tls: TlsFiles | None,
    copy_parent: Path,
) -> AsyncIterator[_Source]:
    """A temporary copy is in copy_parent. Raises UsageError."""
    empty_source = _Source(None, f"the store {store_id}", "has no data on this host")
    try:
        async with AsyncExitStack() as stack:
            stack.enter_context(_convert_copy_error(copy_parent))
            if "://" in store:
                try:
                    copy = await stack.enter_async_context(open_external_store(store, tls, store_id))
                except StoreRefusedError:  # It lacks the key that identifies a migrated store.
                    yield empty_source
                    return
                yield await _describe_copy(state, store_id, store, copy, None)
            elif positions := _rank_data(data_paths):
                path, copy = await _open_first_copy(list(positions), copy_parent, stack)
                source = await _describe_copy(state, store_id, str(path), copy, positions[path])
                if positions[path] != next(iter(positions.values())) and not source.loss:
                    source = source._replace(loss="is behind a log that cannot be read")
                yield source
            else:
                yield empty_source
    except StoreUnavailableError as error:
        raise UsageError(f"cannot read the store {store_id}: {error}") from error


@contextmanager
def _convert_copy_error(copy_parent: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise UsageError(
            f"cannot copy the store to {copy_parent}: {error}; that directory must be writable, with room "
            "for the store's data"
        ) from error


def _read_copied_generation(copy_parent: Path, database_path: Path) -> int | None:
    with TemporaryDirectory(".partial", "export-", copy_parent) as directory:
        return read_sqlite_generation(copy_sqlite_files(database_path, Path(directory)))


def _rank_data(data_paths: list[Path]) -> dict[Path, LogPosition | None]:
    """Return the SQLite file, or else each etcd data directory with its position, most advanced first."""
    if paths := [path for path in data_paths if path.name == DATABASE_NAME]:
        return {paths[0]: None}
    positions = {path: read_log_position(path) for path in data_paths}
    paths = sorted(positions, key=positions.__getitem__, reverse=True)
    return {path: positions[path] for path in paths if positions[path].entry_index}


def _list_data(state: StateDirectory, store_id: str, unmigrated_ids: Mapping[Path, str]) -> list[Path]:
    """Return the store's SQLite file and etcd data directories."""
    names = map("store-{}".format, range(STORE_COUNT))
    paths = [path for name in names for path in state.get_store_directory(name, store_id).glob("*")]
    paths += [path for path, each in unmigrated_ids.items() if each == store_id]
    return sorted(
        path
        for path in paths
        if path.name == DATABASE_NAME
        or (path.name.startswith(DATA_DIRECTORY_NAME) and path.suffix != ".deleted")
    )


async def _open_first_copy(
    paths: list[Path], copy_parent: Path, stack: AsyncExitStack
) -> tuple[Path, StoreCopy]:
    """Skip damaged data, and the data of an etcd member that was a learner or has been removed."""
    for path in paths:
        async with AsyncExitStack() as attempt:
            directory = Path(attempt.enter_context(TemporaryDirectory(".partial", "export-", copy_parent)))
            open_copy = open_sqlite_copy if path.name == DATABASE_NAME else open_etcd_copy
            try:
                copy = await attempt.enter_async_context(open_copy(path, directory))
            except StoreUnavailableError as error:
                logger.warning("cannot read %s: %s", path, error)
                continue
            await stack.enter_async_context(attempt.pop_all())
            return path, copy
    raise UsageError(
        f"cannot read {', '.join(map(str, paths))}; put an intact copy back, use another host, or "
        "move it away to continue without its data"
    )


async def _describe_copy(
    state: StateDirectory, store_id: str, name: str, copy: StoreCopy, position: LogPosition | None
) -> _Source:
    description = f"{name} at revision {copy.revision}"
    if position:
        description += f" (log term {position.term}, index {position.entry_index})"
    store_position = StorePosition(store_id, copy.revision, position)
    loss = store_position.describe_loss(read_evidence_by_store(state))
    if not loss and not await is_store_initialized(copy.reader):
        loss = "is empty, or has only a part of a restore"
    return _Source(copy.reader, description, loss, store_position)
