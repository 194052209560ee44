"""The JSON objects of the Files and Batch API."""

from collections.abc import Iterator
from typing import Any, Literal

from orbitmesh.api.batch.records import BatchRecord, FileRecord, decode_file_time
from orbitmesh.api.batch.run import STOP_ERRORS
from orbitmesh.api.errors import ApiError


def format_list(objects: list[dict[str, Any]], limit: int) -> dict[str, Any]:
    page = objects[:limit]
    first_id, last_id = (page[0]["id"], page[-1]["id"]) if page else (None, None)
    has_more = len(objects) > limit
    return {"object": "list", "data": page, "first_id": first_id, "last_id": last_id, "has_more": has_more}


def iterate_file_page(
    files: list[FileRecord], order: Literal["asc", "desc"], after_id: str, after_created_at: int | None
) -> Iterator[dict[str, Any]]:
    """Yield the files that follow after_id in the order of created_at, also if that file was deleted.

    after_created_at replaces the time in after_id.
    """
    sort_keys = {
        file.public_id: (file.created_at, decode_file_time(file.public_id) or 0.0, file.public_id)
        for file in files
    }
    if after_id and after_id not in sort_keys:
        if (wall_time := decode_file_time(after_id)) is None:
            raise ApiError("invalid_value", f"after is {after_id!r}; use the id of a listed file.", "after")
        sort_keys[after_id] = (after_created_at or int(wall_time), wall_time, after_id)
    ids = sorted(sort_keys, key=sort_keys.__getitem__, reverse=order == "desc")
    files_by_id = {file.public_id: file for file in files}
    for file_id in ids[ids.index(after_id) + 1 if after_id else 0 :]:
        yield format_file(files_by_id[file_id])


def format_file(file: FileRecord) -> dict[str, Any]:
    return {
        "id": file.public_id,
        "object": "file",
        "bytes": file.byte_count,
        "created_at": file.created_at,
        "expires_at": file.expires_at,
        "filename": file.filename,
        "purpose": file.purpose,
        "status": "processed",
    }


def format_batch(batch: BatchRecord) -> dict[str, Any]:
    status, usage, errors = _get_status(batch), batch.usage, None
    if status == "failed" and batch.stop_reason:
        error = STOP_ERRORS[batch.stop_reason]
        fields = {"code": error.code, "message": str(error), "param": None, "line": None}
        errors = {"object": "list", "data": [fields]}
    output_file_id, error_file_id = (
        file.public_id if file.line_count and batch.finished_at is not None else None
        for file in (batch.output_file, batch.error_file)
    )
    return {
        "id": batch.id,
        "object": "batch",
        "endpoint": batch.url,
        "completion_window": "24h",
        "metadata": batch.metadata,
        "status": status,
        "errors": errors,
        "input_file_id": batch.input_file.id,
        "output_file_id": output_file_id,
        "error_file_id": error_file_id,
        "created_at": batch.created_at,
        "in_progress_at": batch.created_at,
        "expires_at": batch.expires_at,
        "cancelling_at": batch.stopped_at if batch.stop_reason == "cancelled" else None,
        "finalizing_at": batch.finished_at if status == "completed" else None,
        **{
            f"{name}_at": batch.finished_at if status == name else None
            for name in ("completed", "cancelled", "expired", "failed")
        },
        "request_counts": {
            "total": batch.input_file.line_count,
            "completed": batch.output_file.line_count,
            "failed": batch.error_file.line_count,
        },
        "usage": {
            "input_tokens": usage.input_count,
            "input_tokens_details": {"cached_tokens": usage.cached_count},
            "output_tokens": usage.output_count,
            "output_tokens_details": {"reasoning_tokens": usage.reasoning_count},
            "total_tokens": usage.input_count + usage.output_count,
        },
    }


def _get_status(batch: BatchRecord) -> str:
    if batch.stop_reason is None:
        return "in_progress" if batch.finished_at is None else "completed"
    if batch.finished_at is None:
        return "cancelling" if batch.stop_reason == "cancelled" else "finalizing"
    return batch.stop_reason if batch.stop_reason in ("cancelled", "expired") else "failed"
