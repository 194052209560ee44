"""The page in headless Chromium, at 1,056 satellites."""

import shutil
from itertools import pairwise

import pytest
from playwright.sync_api import expect, sync_playwright

from orbitmesh.emulation.faults import Fault, FaultSelection
from orbitmesh.protocol.streams import StreamError
from tests.dashboard.statuses import create_fault, create_stream, get_entry
from tests.support.cluster import wait_until
from tests.support.fake_station import get_token_text

CHROMIUM_PATH = shutil.which("chromium")
COUNT_PAINTED_PIXELS = """canvas => canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height)
    .data.filter((value, index) => index % 4 === 3 && value > 0).length"""
SHORTEN_POLL_INTERVAL = """const setRealTimeout = setTimeout;
    window.setTimeout = (callback, delayMs) => setRealTimeout(callback, Math.min(delayMs, 400));"""
GET_PIXEL = """(canvas, [x, y]) => [...canvas.getContext("2d").getImageData(x, y, 1, 1).data]"""
FIND_OVERFLOWS = """() => [...document.querySelectorAll("html, section, .title, .title > *")]
    .filter(element => element.scrollWidth > element.clientWidth + 1
        || (element.tagName === "SECTION" && element.scrollHeight > element.clientHeight + 1))
    .map(element => element.textContent.trim().slice(0, 30))"""
GET_SCROLL_REMAINDER = "log => log.scrollHeight - log.scrollTop - log.clientHeight"
RECORD_ROUTE_LABELS = """() => {
    window.routeLabels = {};
    const context = document.getElementById("route-chart").getContext("2d");
    context.fillText = (text, x, y) => (routeLabels[text] = y);
}"""
FAILED_COLOR = [255, 84, 104, 255]

pytestmark = pytest.mark.skipif(CHROMIUM_PATH is None, reason="chromium is not on PATH")
expect.set_options(timeout=30_000)


@pytest.fixture(scope="module")
def browser():
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(
            executable_path=CHROMIUM_PATH, args=["--disable-gpu", "--disable-quic"]
        )


@pytest.fixture
def page(browser, dashboard):
    """Fails the test on a script error or a request to another origin."""
    errors, urls = [], []
    with browser.new_page(viewport={"width": 1600, "height": 900}) as page:
        page.on("pageerror", lambda error: errors.append(error))
        page.on("request", lambda request: urls.append(request.url))
        page.add_init_script(SHORTEN_POLL_INTERVAL)
        page.goto(dashboard.url)
        wait_for_drawing(page, "#map")
        yield page
    assert errors == []
    assert all(url.startswith(dashboard.url) for url in urls)


def wait_for_drawing(page, selector):
    wait_until(lambda: page.locator(selector).evaluate(COUNT_PAINTED_PIXELS) > 20)


def get_map_image(page):
    page.evaluate("() => new Promise(requestAnimationFrame)")
    return hash(page.locator("#map").evaluate("canvas => canvas.toDataURL()"))


def click_grid(page, plane, slot, offset_px=0):
    """Return the position in the canvas."""
    page.get_by_label("View").select_option("grid")
    box = page.locator("#map").bounding_box()
    x, y = (slot + 0.5) / 32 * box["width"] + offset_px, (plane + 0.5) / 33 * 0.93 * box["height"]
    page.mouse.click(box["x"] + x, box["y"] + y)
    return [x, y]


def advance_time(dashboard, page, time):
    dashboard.status["time"] = time
    expect(page.locator("#subtitle")).to_contain_text(f"t = {time} s")


def test_page_shows_the_cluster_and_follows_it(dashboard, page):
    expect(page.locator("#subtitle")).to_contain_text("lumara · mesh · 1 lane · controller-1")
    expect(page.locator("#figures")).to_contain_text(
        f"1055 / 1056Links down100 / {dashboard.status['fleet']['link_count']}"
    )
    expect(page.locator("#faults")).to_contain_text("kill sat-00-05")
    expect(page.locator("#expert-summary")).to_contain_text("60%")
    expect(page.locator("#load-summary")).to_contain_text("max 79%")
    expect(page.locator("#migrations")).to_contain_text("lane 0, epoch 3 → 4preparing · 250 MB left")
    dashboard.status["migrations"][0]["missing_bytes"] = 62_500_000
    expect(page.locator("#migrations progress")).to_have_js_property("value", 0.75)
    page.reload()
    expect(page.locator("#migrations progress")).to_have_js_property("value", 0.75)


def test_switching_satellite_does_not_count_as_serving(dashboard, page):
    initial_image = get_map_image(page)
    get_entry(dashboard.status, "sat-00-01")["phase"] = "switching"
    get_entry(dashboard.status, "sat-00-02")["phase"] = "emptying"
    expect(page.locator("#figures")).to_contain_text("1054 / 1056")
    assert get_map_image(page) != initial_image
    page.get_by_label("Node").fill("sat-00-01")
    expect(page.locator("#selection-summary")).to_contain_text("sat-00-01 · switching")


def test_banner_leads_with_the_state_and_its_cause(dashboard, page):
    banner = page.locator("#service-state > *")
    expect(banner).to_have_text(["Serving", "12 of 12 stations can serve"])
    details = get_entry(dashboard.status, "station-01")["details"]
    initial_image = get_map_image(page)
    details.update(drain_revision=1, drained_nodes=[67], draining_stream_count=2)
    expect(banner.last).to_have_text("draining sat-02-03: 2 streams left")
    assert get_map_image(page) != initial_image
    details.update(draining_stream_count=0)
    expect(banner.last).to_have_text("drained: sat-02-03")
    dashboard.status["deployment"] = {
        "state": "running",
        "model": "next",
        "switched_lane_count": 1,
        "lane_count": 2,
    }
    expect(banner.last).to_have_text("rollout running: next is on 1 of 2 lanes")
    dashboard.status["deployment"].update(
        state="cancelled", previous_model="first", switched_lane_count=0, pending_lane_count=1
    )
    expect(banner.last).to_have_text(
        "rollout of next is being cancelled: 1 of 2 lanes must still return to first"
    )
    dashboard.status["deployment"]["pending_lane_count"] = 0
    expect(banner.last).to_have_text("rollout cancelled: next is on 0 of 2 lanes")
    dashboard.status["deployment"] = None
    get_entry(dashboard.status, "station-02")["details"].update(drain_revision=2, drained_nodes=[])
    get_entry(dashboard.status, "station-00")["state"] = "killed"
    expect(banner).to_have_text(["Degraded", "station-00 Svalbard: killed", "11 of 12 stations can serve"])
    get_entry(dashboard.status, "store-0")["state"] = "paused"
    for index in range(12):
        get_entry(dashboard.status, f"station-{index:02}").update(
            state="running", details={"unavailable_reason": "no store"}
        )
    expect(banner).to_have_text(
        ["Not serving", "store-0: paused", "12 stations: no store", "0 of 12 stations can serve"]
    )


def test_page_retries_its_first_request_and_follows_a_restart(dashboard, page):
    page.route("**/dashboard/layout", lambda route: route.fulfill(status=503, body="Unavailable"))
    page.reload()
    expect(page.locator("#service-state")).to_contain_text("State unknownThe request to the admin API failed")
    page.unroute("**/dashboard/layout")
    expect(page.locator("#figures")).to_contain_text("1055 / 1056")
    dashboard.start_launcher("small")
    expect(page.locator("#figures")).to_contain_text("47 / 48")
    expect(page.locator("#chat-station option")).to_have_count(3)


def test_latency_chart_omits_the_time_in_which_the_page_was_hidden(dashboard, page, monkeypatch):
    monkeypatch.setattr("orbitmesh.dashboard.traffic.estimate_percentile", lambda _buckets, share: share)
    advance_time(dashboard, page, 1)
    advance_time(dashboard, page, 30)
    page.evaluate("Object.defineProperty(document, 'hidden', { value: true, configurable: true })")
    expect(page.locator("#service-state")).to_contain_text("hidden")
    dashboard.status["time"] = 110
    page.evaluate("delete document.hidden")
    advance_time(dashboard, page, 110)
    page.evaluate("() => new Promise(requestAnimationFrame)")
    has_line = """(canvas, share) => canvas.getContext("2d").getImageData(canvas.width * share, 0, 1, 100)
        .data.some((value, index) => index % 4 === 0 && value === 255)"""
    assert [page.locator("#latency-chart").evaluate(has_line, share) for share in (0.42, 0.8)] == [
        True,
        False,
    ]


def test_faults_hit_only_the_selected_target_once(dashboard, page):
    summary = page.locator("#selection-summary")
    click_grid(page, 2, 3, offset_px=-8)
    expect(summary).to_contain_text("sat-02-03 · running · 67% busy")
    expect(page.get_by_role("button", name="Cut link")).to_be_disabled()
    page.get_by_label("Node").press("Enter")
    page.get_by_role("button", name="Kill").dblclick(delay=150)
    dashboard.status["down_links"].append(("sat-09-04", "sat-09-05"))
    position = click_grid(page, 9, 4.45)
    expect(summary).to_have_text("link sat-09-04 \N{EN DASH} sat-09-05 · down")
    wait_until(lambda: page.locator("#map").evaluate(GET_PIXEL, position) == FAILED_COLOR)
    expect(page.get_by_role("button", name="Kill")).to_be_disabled()
    for name in ("Cut link", "End its faults"):
        with page.expect_request_finished(lambda request: request.url.endswith("/faults")):
            page.get_by_role("button", name=name).click()
    assert dashboard.faults == [
        Fault(action="kill", nodes=["sat-02-03"], duration_s=30),
        Fault(action="cut", links=[["sat-09-04", "sat-09-05"]], duration_s=30),
        FaultSelection(links=[["sat-09-04", "sat-09-05"]]),
    ]
    page.keyboard.press("Escape")
    expect(page.locator("#fault-actions button:enabled")).to_have_count(0)
    page.get_by_label("Node").fill("store")
    page.get_by_role("button", name="Kill").click()
    expect(page.locator("#fault-error")).to_have_text("the test refuses store-0")


def test_nodes_show_their_layers_and_streams_and_a_fault_shows_its_effect(dashboard, page):
    expect(page.get_by_text("decoding lane")).to_be_hidden()
    details = get_entry(dashboard.status, "station-00")["details"]
    streams = [create_stream(f"{index:08}", 10, lane=index) for index in range(400)]
    details.update(streams=streams, lane_groups={"7": [[2, 34], [3, 35]]})
    dashboard.status.update(
        layout="bands", band_lanes=[[["sat-00-02", "sat-01-02"], ["sat-00-03", "sat-01-03"]]]
    )
    expect(page.locator("#subtitle")).to_contain_text("1 band, 1 lane")
    expect(page.get_by_text("decoding lane")).to_be_visible()
    for query, expected in [
        ("sat-01", '32 nodes match "sat-01".'),
        ("svalb", "station-00 Svalbard · running · 400 streams"),
        (" SAT-01-02", "band 0, ring 2, epoch 3 · layers 16 to 23 · decodes with sat-00-02 · 1 stream"),
    ]:
        page.get_by_label("Node").fill(query)
        expect(page.locator("#selection-summary")).to_contain_text(expected)
    expect(page.locator("#selection-streams")).to_have_text(
        "00000007 at station-00 Svalbard: decoding, 10 tokens"
    )
    dashboard.status["faults"].append(create_fault("kill", nodes=["sat-00-02"]))
    expect(page.locator("#faults")).to_contain_text("Stream 00000007: waits for a token")
    details["lane_groups"]["7"][0] = [34, 66]
    streams[7].update(token_count=13, longest_gap_s=1.23)
    expect(page.locator("#faults")).to_contain_text("moved to sat-02-02, 3 more tokens, longest gap 1.2 s")


def test_overlays_follow_the_pipelines_replicas_and_cells(dashboard, page):
    overlay, status = page.get_by_label("Overlay"), dashboard.status
    expect(overlay).to_be_hidden()
    stream = create_stream("00000007", 10, lane=7)
    get_entry(status, "station-00")["details"].update(streams=[stream], lane_groups={"7": [[2, 34], [3, 35]]})
    status["layout"] = "bands"
    cells = [{"bands": [0], "columns": [0, 1], "schedulers": names} for names in (["station-11"], [])]
    for name, expected, add_item in [
        ("pipelines", "1 pipeline", lambda: status["prefill_pipelines"].append(["sat-09-09", "sat-00-01"])),
        ("replicas", "1 replica", lambda: stream.update(replica=[[1, 33], [4, 36]])),
        ("cells", "2 cells", lambda: status.update(cells=cells)),
    ]:
        overlay.select_option(name)
        expect(page.locator(f"[data-overlay={name}]").first).to_be_visible()
        empty_image = get_map_image(page)
        add_item()
        expect(page.locator("#subtitle")).to_contain_text(expected)
        assert get_map_image(page) != empty_image
    expect(page.locator("#service-state")).to_contain_text("Degradedcell 1 has no scheduler")
    for query, expected in [
        ("sat-00-01", "stop 1 of pipeline 0 · cell 0 · cell 1 · 0 streams · 1 replica"),
        ("station-11", "schedules cell 0"),
        ("sat-00-02", "1 stream"),
    ]:
        page.get_by_label("Node").fill(query)
        expect(page.locator("#selection-summary")).to_contain_text(expected)
    expect(page.locator("#selection-streams")).to_contain_text("replica on sat-00-01, sat-01-01, sat-00-04")


def test_chat_keeps_its_input_resumes_and_draws_routes(dashboard, page):
    station, log, message = dashboard.station, page.locator("#chat-log"), page.get_by_label("Message")
    station.token_limit = 150
    page.get_by_label("Token limit").fill("160")
    message.fill("if a:\n    <b>b</b>")
    page.get_by_role("button", name="Send").dblclick()
    expect(log.locator("span")).to_have_count(150)
    assert log.locator(".user").inner_text() == "if a:\n    <b>b</b>"
    message.fill("next")
    message.press("Enter")
    expect(page.locator("#route-path")).to_contain_text("→ station-00 Svalbard")
    assert log.evaluate("log => log.scrollTop") > 0
    log.evaluate("log => log.scrollTop = 0")
    station.failure = StreamError("context_lost", "<i>Lost.</i>")
    expect(log).to_contain_text("station-00 Svalbard: <i>Lost.</i> Trying station-")
    station.token_limit = None
    expect(log.locator(".muted")).to_contain_text(["Continued from token 150", "its limit of 160 tokens"])
    expect(log.locator(".assistant")).to_have_text("".join(map(get_token_text, range(160))))
    assert (log.evaluate("log => log.scrollTop"), message.input_value(), len(station.saved_streams)) == (
        0,
        "next",
        1,
    )
    expect(page.locator("#route-path")).not_to_contain_text("Svalbard")
    log.locator("span").first.click()
    expect(page.locator("#route-summary")).to_have_text("token 0 · epoch 7 · 4 satellites")
    wait_for_drawing(page, "#route-overlay")
    wait_for_drawing(page, "#route-chart")
    station.refusal = StreamError("context_length_exceeded", "The prompt is too long.")
    message.press("Enter")
    expect(log.locator(".error")).to_have_text("The prompt is too long.")
    expect(message).to_have_value("next")


def start_reply(dashboard, page, token_count):
    """The station pauses the reply after token_count tokens."""
    dashboard.station.token_limit = token_count
    page.get_by_label("Message").fill("hello")
    page.get_by_label("Message").press("Enter")
    expect(page.locator("#chat-log span")).to_have_count(token_count)


def test_keyboard_selects_tokens_and_the_chat_scrolls_after_its_box_shrinks(dashboard, page):
    log, summary = page.locator("#chat-log"), page.locator("#route-summary")
    start_reply(dashboard, page, 100)
    page.get_by_label("Message").fill("1\n2\n3\n4")
    dashboard.station.token_limit = 130
    expect(summary).to_contain_text("token 129 ")
    assert log.evaluate(GET_SCROLL_REMAINDER) <= 1 < log.evaluate("log => log.scrollTop")
    page.get_by_label("Message").press("Shift+Tab")
    for key, sequence_number in [("ArrowRight", 129), ("ArrowLeft", 128), ("Home", 0), ("ArrowRight", 1)]:
        page.keyboard.press(key)
        expect(summary).to_contain_text(f"token {sequence_number} ")
    dashboard.station.token_limit = 140
    expect(log.locator("span")).to_have_count(140)
    expect(log.locator("[aria-current]")).to_have_text(get_token_text(1))
    expect(log.locator("[aria-current]")).to_be_in_viewport()
    page.keyboard.press("Escape")
    dashboard.station.token_limit = 170
    expect(summary).to_contain_text("token 169 ")
    assert log.evaluate(GET_SCROLL_REMAINDER) <= 1


def test_route_chart_names_every_satellite(dashboard, page):
    page.set_viewport_size({"width": 1440, "height": 900})
    page.evaluate(RECORD_ROUTE_LABELS)
    dashboard.station.trace_length = 64
    start_reply(dashboard, page, 1)
    wait_until(lambda: page.evaluate("Object.keys(routeLabels).length"))
    rows = sorted(y for label, y in page.evaluate("routeLabels").items() if label.startswith("sat-"))
    assert len(rows) == 16 and min(b - a for a, b in pairwise(rows)) >= 11
    expect(page.locator("#route-chart")).to_be_in_viewport(ratio=0.99)
    assert page.evaluate(FIND_OVERFLOWS) == []


def test_map_zooms_by_keyboard_and_touch_and_nothing_overflows(page):
    initial_image = get_map_image(page)
    page.locator("#map").press("+")
    assert get_map_image(page) != initial_image
    page.get_by_label("Reset zoom").click()
    assert get_map_image(page) == initial_image
    session = page.context.new_cdp_session(page)
    for event_type, positions in [("touchStart", [500, 550]), ("touchMove", [500, 700]), ("touchEnd", [])]:
        points = [{"id": index, "x": x, "y": 400} for index, x in enumerate(positions)]
        session.send("Input.dispatchTouchEvent", {"type": event_type, "touchPoints": points})
    wait_until(lambda: get_map_image(page) != initial_image)
    for width in (1280, 1024, 390):
        page.set_viewport_size({"width": width, "height": 720})
        assert page.evaluate(FIND_OVERFLOWS) == [], f"width={width}"
