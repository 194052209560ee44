"""Conversion of request bodies to token ids and stream requests."""

import hashlib
import time
from functools import partial
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace

from orbitmesh.api import limits
from orbitmesh.api.errors import ApiError
from orbitmesh.api.http.bodies import convert_fields, decode_fields
from orbitmesh.api.openai import schemas
from orbitmesh.api.openai.constraints import choose_constraints
from orbitmesh.api.openai.formatting import ResponseOptions
from orbitmesh.api.openai.prompt_encoder import PromptEncoder
from orbitmesh.api.openai.responses_request import PARAMETER_BY_CHAT_PARAMETER, InputItem, ResponsesRequest
from orbitmesh.api.openai.sampling_fields import create_sampling_options, offset_seed
from orbitmesh.errors import UsageError
from orbitmesh.model.sampling_options import MAX_PROMPT_LOGPROB_COUNT, SamplingOptions
from orbitmesh.model.text.tokenizer import Tokenizer
from orbitmesh.protocol.streams import StreamRequest
from orbitmesh.protocol.tiers import ServiceTier
from orbitmesh.station.streams.usage_records import count_stream_usage

DEFAULT_COMPLETION_TOKENS = 16


class Origin(NamedTuple):
    scope: str
    idempotency_key: str | None
    allows_priority: bool = True


class Generation(NamedTuple):
    requests: list[StreamRequest]
    """One per choice, ordered by prompt."""
    choices_per_prompt: int
    is_streaming: bool
    grammars: dict[str, str]
    """By request parameter. They have not been compiled."""


class RequestParser:
    """Touches no station state, so its methods can run in a worker thread."""

    def __init__(self, tokenizer: Tokenizer, context_limit: int, vocabulary_size: int) -> None:
        """vocabulary_size is the model's, which can have padding ids that the tokenizer lacks."""
        self._tokenizer = tokenizer
        self._context_limit = context_limit
        self._vocabulary_size = vocabulary_size
        self._encoder = PromptEncoder(tokenizer, context_limit)

    def parse_completion(self, data: bytes, is_chat: bool, origin: Origin) -> Generation:
        fields = decode_fields(data)
        options = ResponseOptions(is_chat=is_chat)
        digest = _compute_digest(is_chat, fields)
        return self._parse_fields(
            self._encoder.truncate_messages(fields) if is_chat else fields, options, origin, digest
        )

    def parse_repeat(self, data: bytes, is_chat: bool, origin: Origin, saved: StreamRequest) -> Generation:
        """saved is choice 0. Its truncated prompt and default max_tokens also apply to its other choices."""
        generation = self.parse_completion(data, is_chat, origin)
        requests, count = generation.requests, generation.choices_per_prompt
        requests[:count] = [
            replace(request, prompt_token_ids=saved.prompt_token_ids, max_tokens=saved.max_tokens)
            for request in requests[:count]
        ]
        return generation

    def convert_output(self, output: list[Any], token_ids: list[int]) -> list[InputItem]:
        """Return a response's output as input items. The model may have repeated a user's text in it."""
        items = msgspec.convert(output, list[InputItem])
        try:
            for item in items:
                if item.type == "message":
                    item.content = self._tokenizer.mark_reply(item.get_required("content"), token_ids)
        except UsageError as error:
            message = "The previous response has text that normalizes to a control token; send input instead."
            raise ApiError("invalid_value", message, "previous_response_id") from error
        return items

    def parse_response(
        self, request: ResponsesRequest, earlier_messages: list[Any], origin: Origin
    ) -> Generation:
        try:
            chat_fields = request.create_chat_fields(request.create_conversation(earlier_messages))
            chat_fields = self._encoder.truncate_messages(chat_fields, partial(_can_save, request))
            options = _create_response_options(request, chat_fields["messages"])
            generation = self._parse_fields(chat_fields, options, origin, compute_response_digest(request))
        except ApiError as error:
            raise error.rename_parameters(PARAMETER_BY_CHAT_PARAMETER) from None
        grammars = {
            PARAMETER_BY_CHAT_PARAMETER.get(name, name): text for name, text in generation.grammars.items()
        }
        return generation._replace(grammars=grammars)

    def _parse_fields(
        self, fields: dict[str, Any], options: ResponseOptions, origin: Origin, body_digest: str
    ) -> Generation:
        key = origin.idempotency_key
        if key is not None and not 0 < len(key) <= limits.MAX_IDEMPOTENCY_KEY_LENGTH:
            message = f"Idempotency-Key must have 1 to {limits.MAX_IDEMPOTENCY_KEY_LENGTH} characters."
            raise ApiError("invalid_value", message, "Idempotency-Key")
        body: schemas.ChatBody | schemas.CompletionBody
        if options.is_chat:
            schemas.reject_unsupported_values(fields, schemas.CHAT_NEUTRAL_VALUES)
            body = convert_fields(fields, schemas.ChatBody)
            prompts: list[Any] = [self._encoder.encode_messages(body, fields)]
        else:
            schemas.reject_unsupported_values(fields, schemas.COMPLETION_NEUTRAL_VALUES)
            body = convert_fields(fields, schemas.CompletionBody)
            is_batch = isinstance(body.prompt, list) and body.prompt and not isinstance(body.prompt[0], int)
            prompts = list(body.prompt) if is_batch else [body.prompt]
        _check_choice_count(body, len(prompts))
        service_tier = _resolve_service_tier(body, origin)
        sampling = create_sampling_options(body, self._vocabulary_size)
        constraints = choose_constraints(body, self._tokenizer, prompts[0])
        grammar = next(reversed(constraints.grammars.values()), "")
        returns_prompt_logprobs = body.echo and sampling.top_logprob_count is not None
        sampling = replace(sampling, grammar=grammar, returns_prompt_logprobs=returns_prompt_logprobs)
        options = replace(
            options,
            created=int(time.time()),
            include_usage=bool(body.stream_options.include_usage),
            include_continuous_usage=bool(body.stream_options.continuous_usage_stats),
            return_token_ids=body.return_token_ids,
            call_format=constraints.call_format,
            reasoning=constraints.reasoning,
            reasoning_block=constraints.reasoning_block,
            includes_reasoning=body.include_reasoning and not body.reasoning.exclude,
            omits_reply=body.max_tokens == 0 and not body.max_completion_tokens,
        )
        requests: list[StreamRequest] = []
        for prompt in prompts:
            request = self._create_request(prompt, body, sampling, options)
            request = constraints.adapt_request(request, self._tokenizer)
            for choice_index in range(body.n):
                requests.append(
                    replace(
                        request,
                        scope=origin.scope,
                        service_tier=service_tier,
                        idempotency_key=key,
                        body_digest=body_digest,
                        choice_index=len(requests),
                        choice_count=len(prompts) * body.n,
                        repeats_prompt=choice_index > 0,
                        omits_reply=options.omits_reply,
                        sampling=replace(sampling, seed=offset_seed(sampling.seed, choice_index)),
                    )
                )
        usages = (count_stream_usage(request, 0, request.max_tokens) for request in requests[1:])
        token_count = sum(usage.prompt_tokens + usage.completion_tokens for usage in usages)
        requests[0] = replace(requests[0], other_choices_token_count=token_count)
        return Generation(requests, body.n, body.stream, constraints.grammars)

    def _create_request(
        self, prompt: Any, body: schemas.GenerationBody, sampling: SamplingOptions, options: ResponseOptions
    ) -> StreamRequest:
        is_chat = options.is_chat
        token_ids = self._encoder.encode_text(prompt, body) if isinstance(prompt, str) else prompt
        self._check_token_ids(token_ids, "messages" if is_chat else "prompt")
        max_tokens = self._resolve_max_tokens(body, len(token_ids), options)
        if body.echo:
            _check_prompt_logprob_count(sampling, len(token_ids))
            text = prompt if isinstance(prompt, str) else "".join(self._tokenizer.decode_prompt(token_ids))
            options = replace(options, echo_text=text)
        skips_special_tokens = body.skip_special_tokens
        if skips_special_tokens is None:  # After a grammar's end, ignore_eos gives only EOS tokens.
            skips_special_tokens = not body.ignore_eos or bool(sampling.grammar)
        stop_strings = tuple(filter(None, [body.stop] if isinstance(body.stop, str) else body.stop))
        return StreamRequest(
            prompt_token_ids=tuple(token_ids),
            max_tokens=max_tokens,
            ignore_eos=body.ignore_eos,
            stop=stop_strings,
            stop_special_ids=self._tokenizer.find_spelled_special_ids(stop_strings),
            return_trace=body.return_trace,
            model_name=body.model,
            options=msgspec.json.encode(options),
            skip_special_tokens=skips_special_tokens,
            continues_prompt=not is_chat or body.continue_final_message,
            cache_salt=body.cache_salt and hashlib.sha256(body.cache_salt.encode()).hexdigest(),
        )

    def tokenize_body(self, data: bytes) -> dict[str, Any]:
        fields = decode_fields(data)
        schemas.reject_unsupported_values(fields, schemas.PROMPT_NEUTRAL_VALUES)
        if "messages" in fields:
            fields = self._encoder.truncate_messages(fields)
        body = convert_fields(fields, schemas.TokenizeBody)
        if body.messages is not None and body.prompt is None:
            token_ids = self._encoder.encode_messages(body, fields)
        elif body.prompt is not None and body.messages is None:
            schemas.reject_unsupported_values(fields, schemas.TEXT_PROMPT_NEUTRAL_VALUES)
            token_ids = self._encoder.encode_text(body.prompt, body)
        else:
            raise ApiError("invalid_value", "The body needs exactly one of prompt and messages.", "prompt")
        result = {"tokens": token_ids, "count": len(token_ids), "max_model_len": self._context_limit}
        if body.return_token_strs:
            result["token_strs"] = self._tokenizer.get_token_strings(token_ids)
        return result

    def detokenize_body(self, data: bytes) -> dict[str, Any]:
        body = convert_fields(decode_fields(data), schemas.DetokenizeBody)
        self._check_token_ids(body.tokens, "tokens")
        return {"prompt": self._tokenizer.decode_tokens(body.tokens, body.skip_special_tokens)}

    def _check_token_ids(self, token_ids: Any, parameter: str) -> None:
        if not (isinstance(token_ids, list) and all(isinstance(token_id, int) for token_id in token_ids)):
            message = f"{parameter} mixes token ids with prompts; send one prompt, or a list of prompts."
            raise ApiError("invalid_value", message, parameter)
        self._encoder.check_length(len(token_ids), parameter)
        vocabulary_size = self._vocabulary_size
        for token_id in token_ids:
            if not 0 <= token_id < vocabulary_size:
                message = f"{parameter} contains the token id {token_id}; use 0 to {vocabulary_size - 1}."
                raise ApiError("invalid_value", message, parameter)

    def _resolve_max_tokens(
        self, body: schemas.GenerationBody, prompt_length: int, options: ResponseOptions
    ) -> int:
        is_chat = options.is_chat
        parameter = "messages" if is_chat else "prompt"
        if prompt_length == 0:
            raise ApiError("invalid_value", f"{parameter} has no tokens; send at least one.", parameter)
        if options.omits_reply and not body.echo:
            raise ApiError(
                "invalid_value", "max_tokens is 0, which requires echo; send 1 or more.", "max_tokens"
            )
        remaining_count = self._context_limit - prompt_length
        requested_count = body.max_completion_tokens or body.max_tokens or int(options.omits_reply)
        needed_count = 0 if options.omits_reply else requested_count or 1
        if needed_count > remaining_count:
            message = (
                f"The context limit is {self._context_limit} tokens, but the prompt has {prompt_length} and "
                f"the reply needs {needed_count}; shorten {parameter} or lower max_tokens."
            )
            raise ApiError("context_length_exceeded", message, parameter)
        return requested_count or (
            remaining_count if is_chat else min(remaining_count, DEFAULT_COMPLETION_TOKENS)
        )


def _create_response_options(request: ResponsesRequest, messages: list[Any]) -> ResponseOptions:
    """messages start with the instructions, if there are any, which a later response does not inherit."""
    conversation = messages[1:] if request.body.instructions else messages
    options = ResponseOptions(
        is_background=request.body.background,
        response_fields=request.encode_repeated_fields(),
        conversation=msgspec.Raw(msgspec.json.encode(conversation)),
    )
    if (byte_count := len(msgspec.json.encode(options))) > limits.MAX_SAVED_INPUT_BYTES:
        message = (
            f"input, instructions, tools and text have {byte_count} bytes, "
            f"and the limit is {limits.MAX_SAVED_INPUT_BYTES}; shorten them."
        )
        raise ApiError("context_length_exceeded", message, "input")
    return options


def _can_save(request: ResponsesRequest, messages: list[Any]) -> bool:
    """The saved messages have reasoning that a template omits, so their tokens do not bound their bytes."""
    try:
        _create_response_options(request, messages)
    except ApiError:
        return False
    return True


def compute_completion_digest(data: bytes, is_chat: bool) -> str:
    return _compute_digest(is_chat, decode_fields(data))


def compute_response_digest(request: ResponsesRequest) -> str:
    return _compute_digest("responses", request.fields)


def _compute_digest(endpoint: bool | str, fields: dict[str, Any]) -> str:
    """The order of keys counts only in tools and schemas, where it changes the prompt or the grammar."""
    parts = [msgspec.json.encode([endpoint, fields], order="sorted")]
    if ordered_values := [fields[name] for name in ("tools", "response_format", "text") if name in fields]:
        parts.append(msgspec.json.encode(ordered_values))
    return ":".join(hashlib.sha256(part).hexdigest() for part in parts)


def _resolve_service_tier(body: schemas.GenerationBody, origin: Origin) -> ServiceTier:
    if body.service_tier not in ("priority", "fast"):  # OpenAI has both names for one tier.
        return "flex" if body.service_tier == "flex" else "default"
    if not origin.allows_priority:
        message = f"service_tier={body.service_tier!r} needs allow_priority = true on this API key; omit it."
        raise ApiError("priority_not_allowed", message, "service_tier")
    return "priority"


def _check_choice_count(body: schemas.GenerationBody, prompt_count: int) -> None:
    choice_count, parameter = prompt_count * body.n, "n" if body.n > 1 else "prompt"
    if choice_count > limits.MAX_CHOICE_COUNT:
        message = f"{parameter} asks for over {limits.MAX_CHOICE_COUNT} choices in all; send fewer."
        raise ApiError("invalid_value", message, parameter)
    if choice_count > 1 and body.stream:
        message = f"{parameter} asks for {choice_count} choices, but a stream has one; omit stream."
        raise ApiError("unsupported_value", message, parameter)


def _check_prompt_logprob_count(sampling: SamplingOptions, prompt_length: int) -> None:
    if sampling.top_logprob_count is None:
        return
    if (count := prompt_length * (sampling.top_logprob_count + 1)) > MAX_PROMPT_LOGPROB_COUNT:
        message = (
            f"echo and logprobs ask for {count} log probabilities of the prompt, "
            f"and the limit is {MAX_PROMPT_LOGPROB_COUNT}; lower logprobs."
        )
        raise ApiError("invalid_value", message, "logprobs")
