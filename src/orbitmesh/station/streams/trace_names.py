"""Gives traced tokens the names of their satellites, so that a replay does not depend on the scenario."""

import logging
import math
from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from orbitmesh.protocol.checksums import DamagedValueError
from orbitmesh.protocol.streams import Token
from orbitmesh.protocol.transactions import Transaction, TransactionResult
from orbitmesh.scenario.nodes import NodeDirectory
from orbitmesh.station.streams.group_commit import GroupCommitter
from orbitmesh.station.streams.records import SATELLITE_NAMES_KEY, SavedToken, decode_struct, encode_struct

_logger = logging.getLogger(__name__)


class _NameTable(msgspec.Struct, frozen=True):
    names: list[str]
    """By node id."""


class TraceNames:
    """Earlier releases saved no names, so the first station that uses a store saves its own for them."""

    def __init__(self, nodes: NodeDirectory, committer: GroupCommitter) -> None:
        self._names = self._first_names = list(map(nodes.get_name, nodes.satellites))
        self._committer = committer
        read = Transaction(read_prefixes=(SATELLITE_NAMES_KEY,))
        committer.submit_transaction(read, self._handle_read, deadline=math.inf)

    def name_new_token(self, token: Token) -> Token:
        return _add_names(token, self._names)

    def name_earlier_tokens(self, tokens: list[SavedToken]) -> None:
        for index, saved in enumerate(tokens):
            if saved.token.trace and not saved.token.satellite_names:
                tokens[index] = replace(saved, token=_add_names(saved.token, self._first_names))

    def _handle_read(self, result: TransactionResult) -> None:
        key = SATELLITE_NAMES_KEY
        if key not in result.values:
            writes = {key: encode_struct(key, _NameTable(self._names))}
            self._committer.submit_transaction(
                Transaction(conditions={key: None}, writes=writes), deadline=math.inf
            )
            return
        try:
            self._first_names = decode_struct(key, result.values[key], _NameTable).names
        except DamagedValueError as error:
            _logger.error("the traces of earlier releases name no satellites: %s", error)
            self._first_names = []


def _add_names(token: Token, names: Sequence[str]) -> Token:
    if not token.trace:
        return token
    satellites = sorted({entry.satellite for entry in token.trace})
    pairs = tuple((each, names[each] if each < len(names) else f"node-{each}") for each in satellites)
    return replace(token, satellite_names=pairs)
