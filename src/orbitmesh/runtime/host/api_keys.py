"""A host's API keys: those of --api-key, and those of the file of --api-keys, which it reloads."""

import asyncio
import hmac
import logging
import secrets
from contextlib import suppress
from pathlib import Path
from typing import Annotated, Literal

from pydantic import BaseModel, ConfigDict, Field, ValidationError

from orbitmesh.api.http.authentication import compute_scope
from orbitmesh.errors import UsageError
from orbitmesh.protocol.accounts import Account, AccountTable
from orbitmesh.runtime.host.options import LaunchOptions
from orbitmesh.runtime.host.shared_memory import SharedSlots
from orbitmesh.validation import describe_validation_error, read_toml_file

logger = logging.getLogger(__name__)

RELOAD_INTERVAL_S = 0.5
MAX_KEY_COUNT = 1000
MAX_FILE_BYTES = 2**20
DASHBOARD_ACCOUNT = Account("dashboard")

AccountSlot = SharedSlots[dict[str, Account]]
Limit = Annotated[int, Field(gt=0, lt=2**63)]


class NamedKey(BaseModel):
    model_config = ConfigDict(extra="forbid", strict=True)

    name: str = Field(pattern=r"^[A-Za-z0-9][A-Za-z0-9._@-]{0,63}$")
    key: str = Field(pattern=r"^[!-~]+$", max_length=512)
    weight: float = Field(default=1.0, ge=0.001, le=1000)
    max_streams: Limit | None = None
    tokens_per_day: Limit | None = None
    allow_priority: bool = False


class KeyFile(BaseModel):
    model_config = ConfigDict(extra="forbid")

    version: Literal[1] = 1
    keys: tuple[NamedKey, ...] = Field(max_length=MAX_KEY_COUNT)


def load_keys(path: Path) -> tuple[NamedKey, ...]:
    """No error quotes a value of the file, which could be a key."""
    source = f"--api-keys {path}"
    with suppress(OSError):  # read_toml_file reports it.
        if path.stat().st_size > MAX_FILE_BYTES or not path.is_file():
            raise UsageError(f"{source}: give a regular file of at most {MAX_FILE_BYTES} bytes")
    try:
        entries = KeyFile.model_validate(read_toml_file(path, source)).keys
    except ValidationError as error:
        raise UsageError(f"{source}: {describe_validation_error(error, KeyFile, is_secret=True)}") from None
    first_indexes: dict[tuple[str, str], int] = {}
    for index, entry in enumerate(entries):
        for field in ("name", "key"):
            if (other := first_indexes.setdefault((field, getattr(entry, field)), index)) != index:
                raise UsageError(
                    f"{source}: keys[{index}].{field} equals that of keys[{other}]; make it unique"
                )
    return entries


def load_accounts(path: Path) -> dict[str, Account]:
    """Return the accounts by scope."""
    return {
        compute_scope(entry.key.encode()): Account(**entry.model_dump(exclude={"key"}))
        for entry in load_keys(path)
    }


class HostKeys:
    """Publishes the last valid accounts in slot, so that a restarted station never has older ones."""

    def __init__(self, options: LaunchOptions, cluster_key: bytes | None, slot: AccountSlot) -> None:
        self.dashboard_key: str | None = None
        self.digest = b""
        """Equal on hosts with equal accounts."""
        self.error: str | None = None
        """Why the file's present content is not in use."""
        self._path = options.api_keys_file
        self._secret = cluster_key or secrets.token_bytes()
        self._slot = slot
        scopes = (compute_scope(api_key.encode()) for api_key in options.api_keys)
        self._fixed_accounts = {
            scope: Account(f"key-{scope[:8]}", allow_priority=not self._path) for scope in scopes
        }
        if options.api_keys or self._path:
            self.dashboard_key = hmac.digest(self._secret, b"dashboard API key", "sha256").hex()
            self._fixed_accounts[compute_scope(self.dashboard_key.encode())] = DASHBOARD_ACCOUNT
            self._publish_accounts(load_accounts(self._path) if self._path else {})
            slot.read_value(0)  # Stations inherit this value, so an incomplete write never reads as None.

    async def watch_file(self) -> None:
        """Load a changed file once two polls agree, so that a file is not used while it is being written."""
        loaded_version = previous_version = None
        while self._path:
            await asyncio.sleep(RELOAD_INTERVAL_S)
            version = _get_file_version(self._path)
            if version == previous_version != loaded_version:
                loaded_version = version
                try:
                    self._publish_accounts(await asyncio.to_thread(load_accounts, self._path))
                    self.error = None
                except Exception as error:
                    # The message of another exception could quote a key.
                    is_expected = isinstance(error, UsageError)
                    reason = error if is_expected else f"loading {self._path} raised {type(error).__name__}"
                    self.error = f"the previous keys stay in use: {reason}"
                    logger.error("%s", self.error)
            previous_version = version

    def _publish_accounts(self, file_accounts: dict[str, Account]) -> None:
        accounts = self._fixed_accounts | file_accounts
        self._slot.write_value(0, accounts)
        # The digest travels unencrypted, so it is keyed: nobody else can test guessed API keys against it.
        self.digest = hmac.digest(
            self._secret, repr(("API keys", sorted(accounts.items()))).encode(), "sha256"
        )


async def follow_accounts(slot: AccountSlot, table: AccountTable) -> None:
    """Keep a station's table equal to its host's accounts."""
    while True:
        await asyncio.sleep(RELOAD_INTERVAL_S)
        table.accounts = slot.read_value(0)


def _get_file_version(path: Path) -> tuple[int, ...]:
    try:
        status = path.stat()
    except OSError:
        return ()
    return status.st_ino, status.st_size, status.st_ctime_ns
