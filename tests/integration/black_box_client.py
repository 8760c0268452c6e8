"""A recording client for the public HTTP API. It shares no code with the product.

It knows only the documented replies, `Range` and the synthetic frame header. It makes no judgement:
black_box_checks.py examines the records afterwards. Times are monotonic seconds.
"""

import asyncio
import contextlib
import itertools
import json
import struct
import time
import uuid
import zlib
from dataclasses import dataclass, field
from urllib.parse import urlsplit

FRAME_HEADER = struct.Struct("<IIHHI")
FRAME_RATE = 30
MIN_START_FRAME_COUNT = 8  # 0.25 s
SILENCE_TIMEOUT = 1.2
HEDGE_DELAY = 0.15
CALL_TIMEOUT = 8
NETWORK_ERRORS = (OSError, EOFError, ValueError)
OUTAGE_REASONS = ("not_leader", "store_unavailable", "unavailable")


@dataclass
class Exchange:
    method: str
    url: str
    request_time: float
    reply_time: float
    status: int
    headers: dict
    body: dict = None


@dataclass
class Frame:
    arrival_time: float
    arrival_unix_time: float  # Only for comparison with the audit record.
    relay_address: str
    size: int
    index: int
    rendition: int
    flags: int
    check_value: int
    payload_crc: int


@dataclass
class Playback:
    """The bytes that follow one play or seek."""
    stream: dict
    responses: list = field(default_factory=list)  # Of relays.
    end_time: float = None
    burst_end_time: float = 0  # When the last bytes before get_burst_end_offset() arrived.
    frames: list = field(default_factory=list)
    received_size: int = 0
    partial_frame: bytearray = field(default_factory=bytearray)
    locate_query: str = ""

    def add_bytes(self, data, relay_address):
        self.received_size += len(data)
        self.partial_frame += data
        while len(self.partial_frame) >= FRAME_HEADER.size:
            size, *fields = FRAME_HEADER.unpack_from(self.partial_frame)
            assert size >= FRAME_HEADER.size, f"a frame's size is {size}"
            if len(self.partial_frame) < size:
                return
            crc = zlib.crc32(self.partial_frame[FRAME_HEADER.size:size])
            self.frames.append(
                Frame(time.monotonic(), time.time(), relay_address, size, *fields, crc))
            del self.partial_frame[:size]

    def get_burst_end_offset(self):
        return int(self.responses[0].headers.get("wavelength-burst-end-offset", 0))

    def has_missed_start(self):
        """Whether the first connection is late with a frame that playout needs to start."""
        if self.get_burst_end_offset():
            return False
        start_time = self.responses[0].reply_time + self.stream["startup_delay_ms"] / 1000
        return (len(self.responses) == 1 and len(self.frames) < MIN_START_FRAME_COUNT
                and time.monotonic() > start_time + len(self.frames) / FRAME_RATE)

    def prepare_restart(self):
        """Discards the partial frame, whose rendition may be unknown."""
        self.received_size -= len(self.partial_frame)
        self.partial_frame.clear()
        self.locate_query = f"&playing=0&playout_us={round(self.stream['position_s'] * 1e6)}"
        if self.frames:
            self.locate_query += f"&rendition={self.frames[-1].rendition}"


@contextlib.asynccontextmanager
async def open_exchange(method, url, body=None, headers=None):
    """Yields the Exchange, without its body, and an iterator over the body's parts."""
    parts = urlsplit(url)
    content = b"" if body is None else json.dumps(body).encode()
    headers = {"Host": parts.netloc, "Content-Length": len(content), **(headers or {})}
    head = f"{method} {url.split(parts.netloc, 1)[1]} HTTP/1.1\r\n" + "".join(
        f"{name}: {value}\r\n" for name, value in headers.items())
    reader, writer = await asyncio.open_connection(parts.hostname, parts.port)
    with contextlib.closing(writer):
        request_time = time.monotonic()
        writer.write(head.encode() + b"\r\n" + content)
        status_line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
        fields = {name.lower(): value for name, value in (line.split(": ", 1) for line in lines)}
        status = int(status_line.split()[1])
        async with contextlib.aclosing(read_body(reader, status, fields)) as body_parts:
            yield Exchange(method, url, request_time, time.monotonic(), status, fields), body_parts


async def read_body(reader, status, headers):
    is_chunked = headers.get("transfer-encoding") == "chunked"
    remaining_size = 0 if status == 204 else int(headers.get("content-length", 2**63))
    while not is_chunked or (remaining_size := int(await reader.readline(), 16)):
        while remaining_size > 0:
            if not (data := await reader.read(min(remaining_size, 2**20))):
                raise EOFError("the body is truncated")
            remaining_size -= len(data)
            yield data
        if not is_chunked:
            return
        await reader.readline()


async def exchange_json(method, url, body=None, headers=None):
    """Returns None after a network error."""
    with contextlib.suppress(*NETWORK_ERRORS):
        async with open_exchange(method, url, body, headers) as (exchange, body_parts):
            content = b"".join([part async for part in body_parts])
            if "json" in exchange.headers.get("content-type", ""):
                exchange.body = json.loads(content)
            return exchange


async def call_controllers(urls, method, path, body=None, headers=None):
    """Tries the next of `urls` every HEDGE_DELAY, and returns the first reply."""
    attempts = {}
    try:
        async with asyncio.timeout(CALL_TIMEOUT):
            for url in itertools.cycle(urls):
                if url not in attempts or attempts[url].done():
                    attempts[url] = asyncio.create_task(
                        exchange_json(method, url + path, body, headers))
                done, _ = await asyncio.wait(
                    [attempt for attempt in attempts.values() if not attempt.done()],
                    timeout=HEDGE_DELAY, return_when=asyncio.FIRST_COMPLETED)
                if replies := [attempt.result() for attempt in done if attempt.result()]:
                    return replies[0]
    finally:
        for attempt in attempts.values():
            attempt.cancel()


class Viewer:
    """One play request, with every reply and frame that it got."""

    def __init__(self, controller_urls, request, awaits_burst=False):
        self.awaits_burst = awaits_burst
        self.controller_urls = controller_urls
        self.request = request
        self.exchanges = []
        self.decisions = []  # The reply to the play and, if it was queued, the final one.
        self.playbacks = []
        self.stream_path = None
        self.call_numbers = itertools.count(1)  # So that a delayed attempt undoes no later call.

    async def call_api(self, method, path, body=None, headers=None):
        exchange = await call_controllers(self.controller_urls, method, path, body, headers)
        self.exchanges.append(exchange)
        return exchange

    async def play_title(self, watch_time, seek_position=None):
        """Plays for `watch_time`; then seeks and plays until cancelled, or else stops."""
        if stream := await self.request_admission():
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self.receive_playback(stream), watch_time)
            if seek_position is None:
                return await self.stop_stream()
            seek = await self.call_with_retries(
                "PATCH", self.stream_path,
                {"position_s": seek_position, "sequence": next(self.call_numbers)})
            if seek.status == 200:
                await self.receive_playback(seek.body)

    async def call_with_retries(self, method, path, body=None):
        while True:
            reply = await self.call_api(method, path, body)
            if reply.body.get("reason") not in OUTAGE_REASONS:
                return reply
            await asyncio.sleep(0.1)

    async def request_admission(self):
        path = "/v1/streams?awaits_burst=1" if self.awaits_burst else "/v1/streams"
        reply = await self.call_api(
            "POST", path, self.request, {"Idempotency-Key": uuid.uuid4().hex})
        self.decisions.append(reply)
        if reply.status not in (201, 202):
            return None
        self.stream_path = f"/v1/streams/{reply.body['id']}"
        if reply.status == 202:
            while reply.body.get("state") == "queued" or reply.body.get("reason") in OUTAGE_REASONS:
                reply = await self.call_api("GET", self.stream_path + "?max_wait_s=1")
            self.decisions.append(reply)
        if reply.body.get("state") == "admitted":
            return reply.body
        self.stream_path = None

    async def stop_stream(self):
        if path := self.stream_path:
            await self.call_with_retries("GET", path + "?max_wait_s=0")
            self.stream_path = None
            await asyncio.shield(self.call_api("DELETE", path))

    async def receive_playback(self, stream):
        playback = Playback(stream)
        self.playbacks.append(playback)
        try:
            while True:
                headers = {"Range": f"bytes={playback.received_size}-"}
                query = f"?sequence={next(self.call_numbers)}{playback.locate_query}"
                redirect = await self.call_api(
                    "GET", urlsplit(stream["media_url"]).path + query, None, headers)
                if redirect.status != 302:
                    await asyncio.sleep(0.1)
                    continue
                with contextlib.suppress(*NETWORK_ERRORS):
                    await self.read_relay(playback, redirect.headers["location"], headers)
        finally:
            playback.end_time = time.monotonic()

    async def read_relay(self, playback, url, headers):
        async with (asyncio.timeout(SILENCE_TIMEOUT) as timeout,
                    open_exchange("GET", url, None, headers) as (response, body_parts)):
            self.exchanges.append(response)
            if response.status not in (200, 206):
                return
            playback.responses.append(response)
            playback.locate_query = ""
            async for data in body_parts:
                if playback.has_missed_start():
                    return playback.prepare_restart()
                is_burst = playback.received_size < playback.get_burst_end_offset()
                playback.add_bytes(data, urlsplit(url).netloc)
                if is_burst:
                    playback.burst_end_time = time.monotonic()
                if not timeout.expired():
                    timeout.reschedule(asyncio.get_running_loop().time() + SILENCE_TIMEOUT)
