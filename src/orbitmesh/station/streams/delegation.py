"""Generates a saved stream for a station without a link, which follows it through the store."""

from functools import partial

from orbitmesh.protocol.checksums import DamagedValueError
from orbitmesh.protocol.stream_messages import Admission, GenerationRequest, StreamRelease
from orbitmesh.protocol.streams import StreamError
from orbitmesh.protocol.transactions import TransactionResult
from orbitmesh.routing.network import Network
from orbitmesh.station.streams.entries import StreamEntries
from orbitmesh.station.streams.errors import STREAM_NOT_FOUND, report_exception
from orbitmesh.station.streams.replay import StreamRegistry, decode_record
from orbitmesh.station.streams.services import StreamServices


class DelegationServer:
    """A request carries the stream's id and admission. The prompt and the tokens are read from the store."""

    def __init__(self, services: StreamServices, registry: StreamRegistry, network: Network) -> None:
        self._services = services
        self._registry = registry
        self._network = network
        network.subscribe(GenerationRequest, self._read_record)

    def _read_record(self, station: int, request: GenerationRequest) -> None:
        entries = StreamEntries(request.stream_id)
        self._services.committer.submit_transaction(
            entries.build_read_request(),
            partial(self._start_stream, station, entries, request.admission),
            partial(self._refuse_request, station, entries),
        )

    def _start_stream(
        self, station: int, entries: StreamEntries, admission: Admission, result: TransactionResult
    ) -> None:
        try:
            record = decode_record(self._services, entries, result.values)
        except DamagedValueError as error:
            self._refuse_request(station, entries, report_exception(error))
            return
        if record is None:
            self._refuse_request(station, entries, STREAM_NOT_FOUND)
        elif entries.is_erased(result.values):
            self._refuse_request(station, entries, None)
        else:
            self._registry.get_active_stream(entries.stream_id, record).generate_for_follower(admission)

    def _refuse_request(self, station: int, entries: StreamEntries, error: StreamError | None) -> None:
        self._network.send(station, StreamRelease(entries.stream_id, error))
