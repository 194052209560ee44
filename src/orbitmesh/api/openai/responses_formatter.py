"""The response objects and events of /v1/responses."""

import math
from collections.abc import Sequence
from typing import Any

import msgspec

from orbitmesh.api.errors import ApiError
from orbitmesh.api.openai.call_parser import ReplyPart, create_call_id
from orbitmesh.api.openai.formatting import (
    DONE_EVENT,
    Delivery,
    Finish,
    Formatter,
    ResponseOptions,
    ServedModel,
    encode_event,
)
from orbitmesh.api.openai.logprobs import format_chat_logprobs
from orbitmesh.protocol.streams import FinishReason, StreamRequest, Token

_STATUS_BY_FINISH_REASON = {"stop": "completed", "length": "incomplete", "cancelled": "cancelled"}


def encode_response_error(error: ApiError, last_sequence_number: int) -> bytes:
    """An error is no event of the stream. It repeats the last number, from which a resume is correct.

    The openai package raises only for the nested error object.
    """
    body = error.create_body()
    fields = {"type": "error", "sequence_number": last_sequence_number}
    return b"event: error\n" + encode_event(body["error"] | fields | body)


class ResponsesFormatter(Formatter):
    """A Formatter that numbers events. It gets all tokens, so every connection counts the same events."""

    def __init__(
        self,
        stream_id: str,
        request: StreamRequest,
        options: ResponseOptions,
        model: ServedModel,
        starting_after: int,
    ) -> None:
        super().__init__("responses", stream_id, request, options, model)
        self._starting_after: float = starting_after
        self._parser = self._create_call_parser()
        self._event_count = 0
        self._events: list[bytes] = []
        self._token_ids: list[int] = []
        self._items: list[dict[str, Any]] = []
        # The following describe the last item, which stays open until another starts or the stream ends.
        self._texts: list[str] = []
        self._logprobs: list[msgspec.Raw] = []
        self._unsent_logprobs: list[msgspec.Raw] = []

    @property
    def has_reached_start(self) -> bool:
        return self._event_count > self._starting_after

    def encode_first_events(self) -> bytes:
        response = self.create_pending_result()
        self._add_event("response.created", response=response)
        self._add_event("response.in_progress", response=response)
        return self._take_events()

    def encode_token_event(self, token: Token, text: str, finish_reason: FinishReason | None) -> bytes:
        self._token_ids.append(token.token_id)
        if token.logprobs:
            entry = format_chat_logprobs(self._model.tokenizer, token)
            self._unsent_logprobs.append(msgspec.Raw(msgspec.json.encode(entry)))
        is_last = finish_reason is not None
        self._add_answer(self._reasoning_parser.add_token(text, is_last), is_last)
        if self._reasoning_parser.token_count == len(self._token_ids):
            self._unsent_logprobs = []
        self._check_ending(self._parser, token, finish_reason)
        return self._take_events()

    def encode_final_events(self, finish: Finish) -> bytes:
        if self.error:
            return self.encode_error_event(self.error)
        response = self._finish_response(finish)
        is_completed = response["status"] == "completed"
        self._add_event("response.completed" if is_completed else "response.incomplete", response=response)
        return self._take_events() + DONE_EVENT

    def encode_error_event(self, error: ApiError) -> bytes:
        return encode_response_error(error, self._event_count - 1)

    def create_result(
        self, deliveries: Sequence[Delivery], first_traces: list[msgspec.Raw], finish: Finish
    ) -> dict[str, Any]:
        self._starting_after = math.inf
        for delivery in deliveries:
            self.encode_token_event(*delivery)
        if self.error:
            raise self.error
        return self._finish_response(finish)

    def create_pending_result(self) -> dict[str, Any]:
        return self._create_response("in_progress")

    def _add_event(self, event_type: str, **fields: Any) -> None:
        if self._event_count > self._starting_after:
            event = {"type": event_type, "sequence_number": self._event_count, **fields}
            event["system_fingerprint"] = self._model.fingerprint
            self._events.append(b"event: %b\n%b" % (event_type.encode(), encode_event(event)))
        self._event_count += 1

    def _add_item_event(self, event_type: str, **fields: Any) -> None:
        self._add_event(
            event_type, item_id=self._items[-1]["id"], output_index=len(self._items) - 1, **fields
        )

    def _take_events(self) -> bytes:
        events, self._events = self._events, []
        return b"".join(events)

    def _add_answer(self, text: str, is_last: bool) -> None:
        """Add the reasoning that has been parsed, and then text."""
        if reasoning := self._take_reasoning():
            if not self._items:
                self._open_item("rs", type="reasoning", summary=[], content=[])
            self._texts.append(reasoning)
            self._add_item_event("response.reasoning_text.delta", content_index=0, delta=reasoning)
        for part in self._parser.add_text(text, is_last):
            self._add_part(part)

    def _add_part(self, part: ReplyPart) -> None:
        is_text = part.call_index is None
        if not self._items or part.name is not None or (is_text and self._items[-1]["type"] != "message"):
            self._close_item("completed")
            self._open_answer_item(part)
        self._texts.append(part.text)
        logprobs, self._unsent_logprobs = self._unsent_logprobs, []
        if is_text:
            self._logprobs += logprobs
            self._add_item_event(
                "response.output_text.delta", content_index=0, delta=part.text, logprobs=logprobs
            )
        else:
            self._add_item_event("response.function_call_arguments.delta", delta=part.text)

    def _open_answer_item(self, part: ReplyPart) -> None:
        if part.call_index is None:
            self._open_item("msg", type="message", role="assistant", content=[])
        else:
            call_id = create_call_id(self._stream_id, part.call_index)
            self._open_item("fc", type="function_call", call_id=call_id, name=part.name, arguments="")

    def _open_item(self, id_prefix: str, **fields: Any) -> None:
        self._texts, self._logprobs = [], []
        item = {"id": f"{id_prefix}_{self._stream_id}_{len(self._items)}", **fields, "status": "in_progress"}
        self._add_event("response.output_item.added", output_index=len(self._items), item=item)
        self._items.append(item)
        if "content" in item:
            self._add_item_event("response.content_part.added", content_index=0, part=self._create_content())

    def _close_item(self, status: str) -> None:
        if not self._items:
            return
        item, text = self._items[-1], "".join(self._texts)
        if "content" in item:
            item["content"] = [content := self._create_content()]
            logprobs = {"logprobs": self._logprobs} if "logprobs" in content else {}
            self._add_item_event(f"response.{content['type']}.done", content_index=0, text=text, **logprobs)
            self._add_item_event("response.content_part.done", content_index=0, part=content)
        else:
            item["arguments"] = text
            self._add_item_event("response.function_call_arguments.done", name=item["name"], arguments=text)
        item["status"] = status
        self._add_event("response.output_item.done", output_index=len(self._items) - 1, item=item)

    def _create_content(self) -> dict[str, Any]:
        text = "".join(self._texts)
        if self._items[-1]["type"] == "reasoning":
            return {"type": "reasoning_text", "text": text}
        return {"type": "output_text", "text": text, "annotations": [], "logprobs": self._logprobs}

    def _finish_response(self, finish: Finish) -> dict[str, Any]:
        finish_reason, token_count, held_text, cached_count = finish
        if finish_reason == "cancelled":
            self._add_answer(self._reasoning_parser.flush(held_text), is_last=True)
        if not self._items:
            self._open_answer_item(ReplyPart(""))
        self._close_item("completed" if finish_reason == "stop" else "incomplete")
        response = self._create_response(_STATUS_BY_FINISH_REASON[finish_reason])
        if finish_reason == "length":
            response["incomplete_details"] = {"reason": "max_output_tokens"}
        prompt_length = len(self._request.prompt_token_ids)
        response["usage"] = {
            "input_tokens": prompt_length,
            "input_tokens_details": {"cached_tokens": cached_count, "cache_write_tokens": 0},
            "output_tokens": token_count,
            "output_tokens_details": {"reasoning_tokens": self._reasoning_parser.token_count},
            "total_tokens": prompt_length + token_count,
        }
        if self._options.return_token_ids:
            response |= {"prompt_token_ids": self._request.prompt_token_ids, "token_ids": self._token_ids}
        return response

    def _create_response(self, status: str) -> dict[str, Any]:
        return {
            "id": self.completion_id,
            "object": "response",
            "created_at": self._options.created,
            "model": self._model.name,
            "system_fingerprint": self._model.fingerprint,
            **self._tier_fields,
            "status": status,
            "error": None,
            "incomplete_details": None,
            "output": self._items,
            "usage": None,
            **(self._options.response_fields or {}),
        }
