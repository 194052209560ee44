"""Builds and edits parts of a scripted status."""


def create_fault(action, nodes=(), links=(), start_time=0.0):
    fault = {"action": action, "nodes": nodes, "links": links, "start_time": start_time, "end_time": None}
    return fault | {"id": str(fault)}


def get_entry(status, name):
    return next(entry for entry in status["nodes"] if entry["name"] == name)


def create_stream(stream_id, token_count, lane=0, state="decoding", longest_gap_s=0.5):
    return {
        "id": stream_id,
        "state": state,
        "lane": lane,
        "token_count": token_count,
        "longest_gap_s": longest_gap_s,
    }
