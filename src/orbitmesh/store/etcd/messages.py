"""The methods and message fields of etcd's gRPC API that the store uses. They are equal in etcd 3.4 to 3.6.

The names, field numbers and types are those of etcd's api/etcdserverpb/rpc.proto and api/mvccpb/kv.proto
(copyright the etcd authors, Apache License 2.0). To use another field, add it here: a reply's others are
skipped. The classes are built at import, so there is no generated code that depends on a protobuf release.
"""

from functools import cache
from typing import Any

from google.protobuf import descriptor_pb2, descriptor_pool, message_factory

_PACKAGE = "etcdserverpb"
_HEADER = {"header": (1, "ResponseHeader")}

_ENUMS = {
    "CompareResult": ("EQUAL", "GREATER", "LESS"),
    "CompareTarget": ("VERSION", "CREATE", "MOD", "VALUE"),
    "AlarmAction": ("GET", "ACTIVATE", "DEACTIVATE"),
    "AlarmType": ("NONE", "NOSPACE", "CORRUPT"),
}
"""A value's number is its index."""

_MESSAGES: dict[str, dict[str, tuple[int, str]]] = {
    "Empty": {},
    "ResponseHeader": {"member_id": (2, "uint64"), "revision": (3, "int64")},
    "KeyValue": {"key": (1, "bytes"), "mod_revision": (3, "int64"), "value": (5, "bytes")},
    "RangeRequest": {
        "key": (1, "bytes"),
        "range_end": (2, "bytes"),
        "limit": (3, "int64"),
        "revision": (4, "int64"),
    },
    "RangeResponse": {"kvs": (2, "repeated KeyValue"), "more": (3, "bool"), "count": (4, "int64")},
    "PutRequest": {"key": (1, "bytes"), "value": (2, "bytes")},
    "DeleteRangeRequest": {"key": (1, "bytes"), "range_end": (2, "bytes")},
    "RequestOp": {
        "request_range": (1, "RangeRequest"),
        "request_put": (2, "PutRequest"),
        "request_delete_range": (3, "DeleteRangeRequest"),
        "request_txn": (4, "TxnRequest"),
    },
    "ResponseOp": {"response_range": (1, "RangeResponse"), "response_txn": (4, "TxnResponse")},
    "Compare": {
        "result": (1, "CompareResult"),
        "target": (2, "CompareTarget"),
        "key": (3, "bytes"),
        "version": (4, "int64"),
        "mod_revision": (6, "int64"),
        "value": (7, "bytes"),
    },
    "TxnRequest": {
        "compare": (1, "repeated Compare"),
        "success": (2, "repeated RequestOp"),
        "failure": (3, "repeated RequestOp"),
    },
    "TxnResponse": {**_HEADER, "succeeded": (2, "bool"), "responses": (3, "repeated ResponseOp")},
    "CompactionRequest": {"revision": (1, "int64"), "physical": (2, "bool")},
    "Member": {
        "ID": (1, "uint64"),
        "name": (2, "string"),
        "peerURLs": (3, "repeated string"),
        "isLearner": (5, "bool"),
    },
    "MemberListResponse": {"members": (2, "repeated Member")},
    "MemberUpdateRequest": {"ID": (1, "uint64"), "peerURLs": (2, "repeated string")},
    "MoveLeaderRequest": {"targetID": (1, "uint64")},
    "AlarmRequest": {"action": (1, "AlarmAction"), "memberID": (2, "uint64"), "alarm": (3, "AlarmType")},
    "AlarmMember": {"memberID": (1, "uint64"), "alarm": (2, "AlarmType")},
    "AlarmResponse": {"alarms": (2, "repeated AlarmMember")},
    "StatusResponse": {
        **_HEADER,
        "dbSize": (3, "int64"),
        "leader": (4, "uint64"),
        "raftIndex": (5, "uint64"),
        "raftTerm": (6, "uint64"),
        "errors": (8, "repeated string"),
        "dbSizeInUse": (9, "int64"),
    },
}
"""The number and the type of each field."""

_METHODS = {
    "KV/Range": ("RangeRequest", "RangeResponse"),
    "KV/Txn": ("TxnRequest", "TxnResponse"),
    "KV/Compact": ("CompactionRequest", "Empty"),
    "Cluster/MemberList": ("Empty", "MemberListResponse"),
    "Cluster/MemberUpdate": ("MemberUpdateRequest", "MemberListResponse"),
    "Maintenance/Alarm": ("AlarmRequest", "AlarmResponse"),
    "Maintenance/Defragment": ("Empty", "Empty"),
    "Maintenance/MoveLeader": ("MoveLeaderRequest", "Empty"),
    "Maintenance/Status": ("Empty", "StatusResponse"),
}
"""The request and the reply of each method."""


def _create_pool() -> Any:
    # Like a member of one of etcd's oneofs, a proto2 field is sent even if it has the default value.
    file = descriptor_pb2.FileDescriptorProto(name="etcd.proto", package=_PACKAGE, syntax="proto2")
    for enum_name, value_names in _ENUMS.items():
        values = [{"name": name, "number": number} for number, name in enumerate(value_names)]
        file.enum_type.add(name=enum_name, value=values)
    for message_name, fields in _MESSAGES.items():
        message = file.message_type.add(name=message_name)
        for name, (number, declaration) in fields.items():
            label, _, type_name = declaration.rpartition(" ")
            field = message.field.add(name=name, number=number, label=f"LABEL_{label or 'optional'}".upper())
            if type_name in _MESSAGES or type_name in _ENUMS:
                field.type_name = f".{_PACKAGE}.{type_name}"
            else:
                field.type = field.Type.Value(f"TYPE_{type_name}".upper())
    pool = descriptor_pool.DescriptorPool()
    pool.Add(file)
    return pool


_POOL = _create_pool()


@cache
def get_method(method: str) -> tuple[str, Any, Any]:
    """Return the path, the request class and the reply class of a method such as "KV/Txn"."""
    request_class, reply_class = (
        message_factory.GetMessageClass(_POOL.FindMessageTypeByName(f"{_PACKAGE}.{name}"))
        for name in _METHODS[method]
    )
    return f"/{_PACKAGE}.{method}", request_class, reply_class
