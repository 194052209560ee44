"""The page in headless Chromium, at 1,056 satellites."""

import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

from orbitmesh.emulation.faults import Fault
from orbitmesh.protocol.streams import StreamError
from tests.support.cluster import wait_until
from tests.support.fake_station import get_token_text

CHROMIUM_PATH = shutil.which("chromium")
COUNT_PAINTED_PIXELS = """canvas => canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height)
    .data.filter((value, index) => index % 4 === 3 && value > 0).length"""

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
        page.goto(dashboard.url)
        wait_for_drawing(page, "#map")
        yield page
    assert errors == []
    assert all(url.startswith(dashboard.url) for url in urls)


def wait_for_drawing(page, selector):
    wait_until(lambda: page.locator(selector).evaluate(COUNT_PAINTED_PIXELS) > 20)


def test_page_shows_the_cluster_and_follows_it(dashboard, page):
    expect(page.locator("#subtitle")).to_contain_text("lumara · mesh · 1 lanes · controller-1")
    expect(page.locator("#figures")).to_contain_text(
        f"1055 / 1056Links down100 / {len(dashboard.status['links'])}"
    )
    expect(page.locator("#faults")).to_contain_text("kill sat-00-05")
    expect(page.locator("#expert-summary")).to_contain_text("60%")
    expect(page.locator("#load-summary")).to_contain_text("max 79%")
    expect(page.locator("#migrations")).to_contain_text("lane 0, epoch 3 → 4preparing · 250 MB left")
    dashboard.status["migrations"][0]["missing_bytes"] = 62_500_000
    expect(page.locator("#migrations progress")).to_have_js_property("value", 0.75)


def test_chat_shows_markup_as_text_and_draws_routes(dashboard, page):
    dashboard.station.token_limit, dashboard.station.failure = 3, StreamError("context_lost", "<i>Lost</i>")
    page.get_by_label("Message").fill("<b>Hello</b>")
    page.get_by_role("button", name="Send").click()
    reply = "".join(map(get_token_text, range(3)))
    expect(page.locator("#chat-log p")).to_have_text(["<b>Hello</b>", reply, "<i>Lost</i>"])
    expect(page.locator("#chat-log b, #chat-log i")).to_have_count(0)
    expect(page.locator("#route-summary")).to_have_text("token 2 · epoch 7 · 4 satellites")
    page.locator("#chat-log span").first.click()
    expect(page.locator("#route-summary")).to_contain_text("token 0")
    wait_for_drawing(page, "#route-overlay")
    wait_for_drawing(page, "#route-chart")


def test_map_selects_the_targets_of_faults(dashboard, page):
    page.get_by_label("View").select_option("grid")
    page.evaluate("() => new Promise(requestAnimationFrame)")
    box = page.locator("#map").bounding_box()
    row_y = box["y"] + 2.5 / 33 * 0.93 * box["height"]
    page.mouse.click(box["x"] + 3.5 / 32 * box["width"], row_y)
    expect(page.locator("#tooltip")).to_contain_text("sat-02-03 · running · 67% busy")
    with page.expect_response("**/faults"):
        page.get_by_role("button", name="Kill").click()
    page.mouse.click(box["x"] + 5 / 32 * box["width"], row_y)
    with page.expect_response("**/faults"):
        page.get_by_role("button", name="Cut link").click()
    assert dashboard.faults == [
        Fault(action="kill", nodes=["sat-02-03"], duration_s=30),
        Fault(action="cut", links=[["sat-02-04", "sat-02-05"]], duration_s=30),
    ]
    page.locator("#fault-node").fill("missing")
    page.get_by_role("button", name="Kill").click()
    expect(page.locator("#fault-error")).to_have_text("node 'missing' does not exist")


def test_bands_show_their_rings_and_the_lanes_that_decode(dashboard, page):
    expect(page.get_by_text("decoding lane")).to_be_hidden()
    lane = [["sat-00-02", "sat-01-02"], ["sat-00-03", "sat-01-03"]]
    dashboard.status.update(layout="bands", band_lanes=[lane])
    expect(page.locator("#subtitle")).to_contain_text("1 bands, 1 lanes")
    expect(page.get_by_text("decoding lane")).to_be_visible()
    page.get_by_label("View").select_option("grid")
    page.evaluate("() => new Promise(requestAnimationFrame)")
    box = page.locator("#map").bounding_box()
    page.mouse.move(box["x"] + 3.5 / 32 * box["width"], box["y"] + 1.5 / 33 * 0.93 * box["height"])
    expect(page.locator("#tooltip")).to_contain_text("band 0, ring 3, epoch 3 · decodes in a group of 2")
