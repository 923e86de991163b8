"""The web page in headless Chromium, which is found on PATH or named by CHROMIUM_BIN."""

import os
import shutil
import struct
import zlib
from urllib.parse import urlencode

import pytest
from playwright.sync_api import expect, sync_playwright

MARKUP = "<img src=x onerror=\"document.title='injected'\">"


def create_png(width, height):
    def create_chunk(kind, payload):
        checksum = zlib.crc32(kind + payload)
        return struct.pack(">I", len(payload)) + kind + payload + struct.pack(">I", checksum)

    header = create_chunk(b"IHDR", struct.pack(">IIBBBBB", width, height, 8, 0, 0, 0, 0))
    pixels = create_chunk(b"IDAT", zlib.compress(bytes((width + 1) * height)))
    return b"\x89PNG\r\n\x1a\n" + header + pixels + create_chunk(b"IEND", b"")


@pytest.fixture
def page(url):
    executable = shutil.which(os.environ.get("CHROMIUM_BIN", "chromium"))
    assert executable, "install chromium or set CHROMIUM_BIN"
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=executable).new_page()
        expect.set_options(timeout=30_000)
        script_errors = []
        page.on("pageerror", lambda error: script_errors.append(error))
        page.goto(url)
        yield page
        assert (script_errors, page.title()) == ([], "deltastore")


def sign_in(page, token):
    page.get_by_label("Token").fill(token)
    page.get_by_role("button", name="Sign in").click()


def download_content(page, row_text):
    with page.expect_download() as download:
        page.get_by_role("row").filter(has_text=row_text).get_by_text("Download").click()
    return download.value.path().read_bytes()


def test_page_needs_a_valid_token(page, token):
    sign_in(page, "wrong")
    expect(page.get_by_role("alert")).to_contain_text("token")
    sign_in(page, token)
    page.get_by_role("link", name="Cluster").click()
    expect(page.get_by_role("cell", name="ready", exact=True)).to_have_count(3)
    expect(page.get_by_text("saved.")).to_have_count(3)
    page.get_by_role("button", name="Sign out").click()
    expect(page.get_by_label("Token")).to_be_visible()


def test_history_marks_heads_and_compares_images(page, client, token, depot):
    path = f"{depot}/textures/hero.png"
    root = client.save_file(path, create_png(10, 10), parents=[], message="first pass")
    for width in (20, 30):
        client.save_file(path, create_png(width, 10), parents=[root])
    sign_in(page, token)
    page.get_by_label("Prefix").fill(f"{depot}/")
    page.get_by_role("button", name="List").click()
    expect(page.get_by_role("heading")).to_have_text(f"{depot}/")
    expect(page.get_by_text("2 heads")).to_be_visible()
    page.get_by_role("link", name="hero.png").click()
    expect(page.get_by_text("unmerged head")).to_have_count(2)
    expect(page.locator("circle")).to_have_count(3)
    page.get_by_role("row").filter(has_text="first pass").get_by_label("Preview").check()
    images = page.locator("figure img")
    for index, width in enumerate((30, 20, 10)):
        expect(images.nth(index)).to_have_js_property("naturalWidth", width)
    assert download_content(page, "first pass") == create_png(10, 10)


def test_paths_messages_and_contents_stay_text(page, client, url, token, depot):
    path, content = f"{depot}/{MARKUP}#&.html", MARKUP.encode()
    client.save_file(path, content, parents=[], message=MARKUP)
    sign_in(page, token)
    page.goto(f"{url}/#{urlencode({'view': 'files', 'prefix': f'{depot}/'})}")
    expect(page.get_by_role("heading")).to_have_text(f"{depot}/")
    page.get_by_role("link", name=MARKUP).click()
    expect(page.get_by_role("heading")).to_have_text(path)
    assert download_content(page, MARKUP) == content
    expect(page.locator("img")).to_have_count(0)
    policy = page.request.get(url).headers["content-security-policy"]
    assert "default-src 'none'" in policy and "unsafe" not in policy
