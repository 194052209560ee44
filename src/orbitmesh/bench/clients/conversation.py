"""The content of one session's turns. It depends on the seed and the replies, not on their timing."""

from itertools import takewhile
from random import Random

from orbitmesh.bench.arrivals import Arrival
from orbitmesh.bench.clients.transport import ChatRequest
from orbitmesh.bench.workload import Workload
from orbitmesh.errors import UsageError
from orbitmesh.model.sampling_options import GREEDY
from orbitmesh.model.text.tokenizer import Tokenizer
from orbitmesh.model.text.vocabulary import TOPIC_COUNT, create_prompt

MIN_TURN_TOKEN_COUNT = 16


def draw_zipf_rank(count: int, exponent: float, random: Random) -> int:
    return random.choices(range(count), [rank**-exponent for rank in range(1, count + 1)])[0]


class SystemPrompt:
    """The messages that start all conversations. Raises UsageError if no turn fits after them."""

    def __init__(self, workload: Workload, tokenizer: Tokenizer, context_limit: int) -> None:
        self.messages = workload.create_system_messages()
        self.token_count = 0
        if not self.messages:
            return
        self.token_count = len(tokenizer.encode_chat([*self.messages, {"role": "user", "content": ""}]))
        limit = min(context_limit, workload.context_limit or context_limit)
        if (min_limit := self.token_count + MIN_TURN_TOKEN_COUNT) > limit:
            key = "service.context_limit" if limit == context_limit else "the workload's context_limit"
            raise UsageError(
                f"workload {workload.name}: system_prompt_tokens = {workload.system_prompt_tokens} leaves no "
                f"room for a turn; raise {key} from {limit} to {min_limit} or more"
            )


class Conversation:
    def __init__(
        self,
        workload: Workload,
        tokenizer: Tokenizer,
        context_limit: int,
        random: Random,
        system_prompt: SystemPrompt,
    ) -> None:
        self._system_prompt = system_prompt
        self._workload = workload
        self._tokenizer = tokenizer
        self._context_limit = min(context_limit, workload.context_limit or context_limit)
        self._random = random
        self._sampling_random = Random(repr(random.getstate()))
        """Separate, so that the sampling options change no length and no pause."""
        self._messages: list[dict[str, str]] = []
        self._topic_rank = 0
        self._known_token_ids: list[int] | None = None
        """During an absence, the tokens of the previous turn that have KV rows."""

    @property
    def is_absent(self) -> bool:
        return self._known_token_ids is not None

    def create_request(self, request_id: int, time_s: float) -> ChatRequest:
        """Draw the next turn. The oldest turns are dropped until it fits the context limit."""
        turns, random = self._workload.turns, self._random
        if not self._messages:
            self._draw_topic()
        self._messages.append({"role": "user", "content": self._create_prompt(time_s)})
        max_tokens = max(1, round(turns.output_tokens.draw_value(random)))
        token_ids = self._encode_messages()
        while len(token_ids) + max_tokens > self._context_limit and len(self._messages) > 1:
            del self._messages[:2]
            token_ids = self._encode_messages()
        return self._build_request(request_id, token_ids, max_tokens)

    def create_arrival_request(self, request_id: int, arrival: Arrival) -> ChatRequest:
        """The length includes the template and the system prompt. Past the context limit, both are scaled."""
        limit = self._context_limit
        prompt_length = (
            arrival.prompt_tokens * limit // max(arrival.prompt_tokens + max(arrival.output_tokens, 1), limit)
        )
        self._draw_topic()
        text = self._generate_text(arrival.time_s, max(prompt_length, 1))
        words = [f" {word}" for word in text.split()]

        while True:
            self._messages = [{"role": "user", "content": "".join(words)}]
            token_ids = self._encode_messages()
            if len(token_ids) <= prompt_length or len(words) == 1:
                return self._build_request(request_id, token_ids, arrival.output_tokens)
            del words[-max(1, len(words) * (len(token_ids) - prompt_length) // len(token_ids)) :]

    def _list_messages(self) -> list[dict[str, str]]:
        return [*self._system_prompt.messages, *self._messages]

    def _encode_messages(self) -> list[int]:
        return self._tokenizer.encode_chat(self._list_messages(), ignore_eos=True)

    def _draw_topic(self) -> None:
        self._topic_rank = draw_zipf_rank(TOPIC_COUNT, self._workload.topic_exponent, self._random)

    def _build_request(self, request_id: int, token_ids: list[int], max_tokens: int) -> ChatRequest:
        trace_share = self._workload.trace_share
        is_traced = self._random.random() < trace_share
        sampling = self._workload.draw_sampling(self._sampling_random)
        known_count = None
        if self._known_token_ids is not None:
            pairs = zip(self._known_token_ids, token_ids, strict=False)
            known_count = len(list(takewhile(lambda pair: pair[0] == pair[1], pairs)))
        return ChatRequest(
            request_id=request_id,
            messages=self._list_messages(),
            max_tokens=max(1, min(max_tokens, self._context_limit - len(token_ids))),
            prompt_token_ids=tuple(token_ids),
            ignore_eos=True,
            # The first request is always in the sample, so that a short run has one too.
            return_trace=is_traced or (request_id == 0 and trace_share > 0),
            sampling=sampling.create_options(self._sampling_random.getrandbits(63)) if sampling else GREEDY,
            json_schema=sampling.json_schema if sampling else None,
            known_token_count=known_count,
        )

    def finish_turn(self, reply: str, token_ids: list[int]) -> float:
        """Add the reply to the history or end the conversation, and return the pause in seconds.

        token_ids has the turn's prompt and reply.
        """
        turns, self._known_token_ids = self._workload.turns, None
        self._messages.append({"role": "assistant", "content": reply})
        if self._random.random() < 1 / turns.mean_per_conversation:
            self._messages.clear()
        elif turns.absences and self._random.random() < turns.absences.share:
            self._known_token_ids = token_ids[:-1]
            return turns.absences.duration_s
        return turns.pause_s.draw_value(self._random)

    def _create_prompt(self, time_s: float) -> str:
        turns = self._workload.turns
        if turns.prompts:
            return self._random.choice(turns.prompts)
        max_count = (self._context_limit - self._system_prompt.token_count) * 3 // 4
        token_count = min(round(turns.prompt_tokens.draw_value(self._random)), max_count)
        return self._generate_text(time_s, max(1, token_count))

    def _generate_text(self, time_s: float, word_count: int) -> str:
        drift_s = self._workload.topic_drift_s
        topic = (self._topic_rank - (int(time_s / drift_s) if drift_s else 0)) % TOPIC_COUNT
        return create_prompt(topic, word_count, Random(self._random.getrandbits(64)))
