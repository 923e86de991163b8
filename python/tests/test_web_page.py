"""The web page in headless browsers, which are on PATH or named by CHROMIUM_BIN and FIREFOX_BIN."""

import json
import os
import re
import shutil
import signal
import struct
import subprocess
import urllib.error
import urllib.request
import zlib
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta, timezone
from pathlib import Path
from random import Random
from types import SimpleNamespace
from urllib.parse import urlencode

import pytest
from cluster import find_binary
from playwright.sync_api import expect, sync_playwright

from deltastore import ChangeEntry, Client

MARKUP = "<img src=x onerror=\"document.title='injected'\">"


def create_png(width, height):
    def create_chunk(kind, payload):
        checksum = zlib.crc32(kind + payload)
        return struct.pack(">I", len(payload)) + kind + payload + struct.pack(">I", checksum)

    header = create_chunk(b"IHDR", struct.pack(">IIBBBBB", width, height, 8, 0, 0, 0, 0))
    pixels = create_chunk(b"IDAT", zlib.compress(bytes((width + 1) * height)))
    return b"\x89PNG\r\n\x1a\n" + header + pixels + create_chunk(b"IEND", b"")


@pytest.fixture(scope="module", params=["chromium", "firefox"])
def browser(request, cluster):
    """Depends on cluster, which cannot start or stop inside Playwright's event loop."""
    name, variable = request.param, f"{request.param.upper()}_BIN"
    executable = shutil.which(os.environ.get(variable, name))
    assert executable, f"install {name} or set {variable}"
    options = {"channel": "moz-firefox"} if name == "firefox" else {}
    with sync_playwright() as playwright:
        yield getattr(playwright, name).launch(executable_path=executable, **options)


@pytest.fixture
def page(browser, url):
    page = browser.new_page(ignore_https_errors=True, timezone_id="Asia/Tokyo", locale="en-GB")
    expect.set_options(timeout=30_000)
    script_errors = []
    page.on("pageerror", lambda error: script_errors.append(error))
    page.goto(url)
    yield page
    assert (script_errors, page.title()) == ([], "deltastore")
    page.close()


def run_cli(*arguments, **variables):
    command = [find_binary(), "--json", *arguments]
    return json.loads(subprocess.check_output(command, env=os.environ | variables))


def open_view(page, **route):
    page.evaluate("(hash) => { location.hash = hash; }", urlencode(route))


def sign_in(page, token):
    page.get_by_label("Token").fill(token)
    page.get_by_role("button", name="Sign in").click()


def download_content(page, row_text):
    with page.expect_download() as download:
        page.get_by_role("row").filter(has_text=row_text).get_by_text("Download").first.click()
    # Firefox chooses another name in that directory.
    [path] = download.value.path().parent.iterdir()
    content = path.read_bytes()
    path.unlink()
    return content


def test_page_needs_a_valid_token(page, token):
    sign_in(page, "wrong")
    expect(page.get_by_role("alert")).to_contain_text("token")
    sign_in(page, token)
    page.get_by_role("link", name="Cluster").click()
    expect(page.get_by_role("cell", name="ready", exact=True)).to_have_count(3)
    expect(page.get_by_text("saved.")).to_have_count(3)
    page.get_by_role("button", name="Sign out").click()
    expect(page.get_by_label("Token")).to_be_visible()


def test_save_that_passed_a_lock_is_shown_as_forced(page, client, url, token, depot):
    path, user = f"{depot}/level", {"user": "bob", "write": [depot]}
    bob = Client(url, client._send_json("POST", "/v1/tokens", user)["token"])
    root = client.save_file(path, b"1", parents=[], message="first")
    client.lock_files(path, workspace="desk")
    bob.save_file(path, b"2", parents=[root], message="urgent", force=True)
    environment = os.environ | {"DELTASTORE_URL": url, "DELTASTORE_TOKEN": token}
    for arguments in (["log", path], ["changes", depot], ["show", "2", "--prefix", depot]):
        output = subprocess.check_output([find_binary(), *arguments], env=environment, text=True)
        assert re.findall(r"\(forced\) (\w+)", output) == ["urgent"]
    sign_in(page, token)
    for route in ({"view": "history", "path": path}, {"view": "changes", "prefix": f"{depot}/"}):
        open_view(page, **route)
        expect(page.get_by_role("row").filter(has_text="forced")).to_contain_text("urgent")
    open_view(page, view="change", prefix=f"{depot}/", change=2)
    expect(page.get_by_role("heading", name="Change 2")).to_be_visible()
    expect(page.get_by_text("forced")).to_be_visible()


def test_history_marks_heads_and_compares_images(page, client, token, depot):
    path = f"{depot}/textures/hero.png"
    root = client.save_file(path, create_png(10, 10), parents=[], message="first pass")
    for width in (20, 30):
        client.save_file(path, create_png(width, 10), parents=[root])
    sign_in(page, token)
    page.get_by_role("link", name=f"{depot}/").click()
    page.get_by_role("link", name="textures/").click()
    expect(page.get_by_text("2 heads")).to_be_visible()
    page.get_by_role("link", name="hero.png").click()
    expect(page.get_by_text("unmerged head")).to_have_count(2)
    expect(page.locator("circle")).to_have_count(3)
    page.get_by_role("row").filter(has_text="first pass").get_by_label("Preview").check()
    images = page.locator("figure img")
    page.get_by_label("Zoom").select_option("400%")
    for index, width in enumerate((30, 20, 10)):
        expect(images.nth(index)).to_have_js_property("width", 4 * width)
        expect(page.locator("figcaption").nth(index)).to_contain_text(f"{width} × 10")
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


def test_depot_shows_changes_conflicts_locks_and_renames(page, client, token, depot):
    old = client.save_file(f"{depot}/old.txt", b"1", parents=[], message="before the rename")
    source = {"copy": {"path": old.path, "id": old.id}}
    rename = [
        {"path": f"{depot}/new.txt", "source": source},
        {"path": old.path, "parents": [old.id], "source": "deletion"},
    ]
    client._send_json("POST", "/v1/changes", {"message": "Rename it", "entries": rename})
    copy = [{"path": f"{depot}/copy.txt", "source": source}]
    client._send_json("POST", "/v1/changes", {"message": "Copy it", "entries": copy})
    for name, content in [("equal", b"1"), ("equal", b"1"), ("split", b"1"), ("split", b"2")]:
        client.save_file(f"{depot}/{name}", content, parents=[])
    client.lock_files(f"{depot}/split", workspace="desk-7")
    client.list_changes(f"{depot}/")
    sign_in(page, token)
    open_view(page, view="conflicts", prefix=f"{depot}/")
    expect(page.locator("td.wide")).to_have_text([f"{depot}/split"])
    page.get_by_role("link", name="Locks").click()
    expect(page.get_by_text("desk-7")).to_be_visible()
    page.get_by_role("link", name="Files").click()
    page.get_by_label("Name contains").fill("OLD")
    page.get_by_role("button", name="Search").click()
    expect(page.locator("tbody tr")).to_contain_text(["old.txtdeleted"])
    page.get_by_role("link", name="Changes").click()
    page.get_by_role("row").filter(has_text="Rename it").get_by_role("link").click()
    expected_row = f"{depot}/new.txt (from {old.path})renamed1 BCompare"
    expect(page.locator("tbody tr")).to_have_text([expected_row])
    open_view(page, view="history", path=f"{depot}/copy.txt")
    expect(page.get_by_text(f"copied from {old.path}")).to_be_visible()
    open_view(page, view="history", path=old.path)
    expect(page.get_by_text("no longer at this path")).to_be_visible()
    page.get_by_text("renamed to").first.get_by_role("link", name="new.txt").click()
    expect(page.get_by_text(f"renamed from {old.path}")).to_be_visible()
    expect(page.locator("td .message")).to_have_text(["Rename it", "before the rename"])
    expect(page.locator("time").last).to_contain_text(f"{(old.time.hour + 9) % 24}:{old.time:%M}")


def test_old_head_is_on_top_and_long_text_fits_a_phone(page, client, token, depot):
    path, parents = f"{depot}/{'n' * 200}", []
    client.save_file(path, b"old", parents=[], message="שלום " * 40)
    for index in range(250):
        parents = [client.save_file(path, bytes(index), parents=parents, message=f"edit {index}")]
    page.set_viewport_size({"width": 500, "height": 800})
    sign_in(page, token)
    open_view(page, view="history", path=path)
    old_head = page.locator("td .message").nth(1)
    expect(old_head).to_contain_text("שלום")
    expect(old_head).to_have_css("direction", "rtl")
    assert page.locator("main").evaluate("(main) => main.scrollWidth <= main.clientWidth")


def test_back_restores_the_list_and_errors_leave_a_form(page, client, url, token, depot):
    client.save_change(ChangeEntry(f"{depot}/f{index:04}", b"", []) for index in range(1100))
    variables = {"DELTASTORE_URL": url, "DELTASTORE_TOKEN": token}
    user = run_cli("token", "create", "--user", "ada", "--read", depot, **variables)
    sign_in(page, user["token"])
    open_view(page, view="files", prefix="mistyped/")
    expect(page.get_by_role("alert")).to_be_in_viewport()
    page.get_by_label("Directory").fill(depot)
    page.get_by_role("button", name="Search").click()
    page.get_by_role("button", name="More").click()
    page.get_by_role("link", name="f0900").click()
    expect(page.get_by_role("heading", name="f0900")).to_be_in_viewport()
    page.evaluate("history.back()")
    expect(page.get_by_role("link", name="f0901")).to_be_in_viewport()
    run_cli("token", "revoke", user["id"], **variables)
    page.get_by_role("button", name="More").click()
    expect(page.get_by_role("alert")).to_contain_text("revoked")
    expect(page.get_by_label("Token")).to_be_in_viewport()


def test_more_continues_after_a_restart_over_https(page, https_cluster):
    client, parents = https_cluster.client, []
    for index in range(1, 451):
        parents = [client.save_file("a/b", b"%d" % index, parents=parents, message=f"edit {index}")]
    page.goto(f"{https_cluster.url}/#view=history&path=a/b")
    sign_in(page, https_cluster.token)
    assert download_content(page, "edit 450") == b"450"
    more, messages = page.get_by_role("button", name="More"), page.locator("td .message")
    https_cluster.kill_node(0)
    more.click()
    expect(page.get_by_role("alert")).to_contain_text("does not answer")
    expect(page.get_by_role("status")).to_contain_text("Showing 200 versions")
    https_cluster.start_node(0)
    more.click()
    expect(messages).to_have_count(400)
    expect(page.get_by_role("alert")).to_be_hidden()
    more.click()
    expect(messages).to_have_text([f"edit {index}" for index in range(450, 0, -1)])
    expect(page.get_by_role("status")).to_have_text("450 versions in all.")
    expect(more).to_be_hidden()


def test_cluster_view_follows_paused_and_stopped_nodes_over_https(page, https_cluster):
    page.goto(f"{https_cluster.url}/#view=cluster")
    sign_in(page, https_cluster.token)
    ready_cells = page.get_by_role("cell", name="ready", exact=True)
    expect(ready_cells).to_have_count(2)
    https_cluster.processes[0].send_signal(signal.SIGSTOP)
    expect(page.get_by_text("Loading…")).to_be_visible()
    expect(page.get_by_role("alert")).to_contain_text("does not answer")
    expect(ready_cells).to_have_count(0)
    https_cluster.processes[0].send_signal(signal.SIGCONT)
    expect(ready_cells).to_have_count(2)
    expect(page.get_by_role("alert")).to_be_hidden()
    https_cluster.kill_node(1)
    expect(page.get_by_text("partial: 0 of 1 nodes")).to_be_visible()


def test_locks_are_current_after_back_and_a_click_on_the_open_tab(page, client, token, depot):
    path = client.save_file(f"{depot}/maps/Castle.umap", b"1", parents=[]).path
    grant = client.lock_files(path.upper(), workspace="desk-1")
    sign_in(page, token)
    open_view(page, view="locks", prefix=f"{depot}/")
    expect(page.get_by_text("desk-1")).to_be_visible()
    page.get_by_role("link", name="castle.umap").click()
    expect(page.get_by_text("locked by admin").locator("..")).to_contain_text("desk-1")
    client.unlock_files(grant, saved=None)
    grant = client.lock_files(path, workspace="desk-2")
    page.evaluate("history.back()")
    expect(page.get_by_role("cell", name="desk-")).to_be_visible()
    assert page.get_by_role("cell", name="desk-").inner_text() == "desk-2"

    page.get_by_role("link", name="maps", exact=True).click()
    expect(page.locator("tbody tr")).to_contain_text(["Castle.umaplocked by admin"])
    client.unlock_files(grant, saved=None)
    page.get_by_role("link", name="Files").click()
    expect(page.locator("tbody tr")).to_contain_text(["Castle.umap1 B"])
    page.evaluate("() => { const time = Date.now() + 61_000; Date.now = () => time; }")
    expect(page.get_by_text("may be outdated")).to_be_visible()
    page.get_by_role("button", name="Refresh").click()
    expect(page.get_by_text("may be outdated")).to_be_hidden()


def test_path_that_is_a_file_and_a_directory_is_a_conflict(page, client, token, depot):
    names = ["Notes", "notes.txt", "notes/a/todo.txt", "notes/b", "old/a"]
    for name in names:
        client.save_file(f"{depot}/{name}", b"1", parents=[])
    client.delete_file(f"{depot}/old", parents=[client.save_file(f"{depot}/old", b"", parents=[])])
    collisions, cursor = [], ""
    while cursor is not None:
        reply = client._get_json("list", prefix=depot, conflicts="true", limit=1, cursor=cursor)
        collisions, cursor = collisions + reply.get("collisions", []), reply["next_cursor"]
    assert collisions == [{"path": f"{depot}/notes", "nested_path": f"{depot}/{names[2]}"}]
    sign_in(page, token)
    open_view(page, view="conflicts", prefix=f"{depot}/")
    expect(page.locator("td.wide")).to_have_text([f"{depot}/notes against {depot}/{names[2]}"])
    page.get_by_role("link", name="Files").click()
    expect(page.get_by_role("row").filter(has_text="also a file")).to_contain_text(["notes/"])


def test_old_change_is_found_and_shows_its_own_images(page, client, url, token, depot):
    path, parents = f"{depot}/wall.png", []
    variables = {"DELTASTORE_URL": url, "DELTASTORE_TOKEN": token}
    ada = Client(
        url, run_cli("token", "create", "--user", "Ada", "--write", depot, **variables)["token"]
    )
    for width, author in ((10, client), (20, ada), (30, client)):
        parents = [
            author.save_file(path, create_png(width, 10), parents=parents, message=f"w{width}")
        ]
    client.list_changes(depot)
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda i: client.save_file(f"{depot}/{i}", b"", parents=[]), range(117)))
    first = client.list_changes(depot)[-1]
    sign_in(page, token)
    open_view(page, view="changes", prefix=f"{depot}/")
    status, numbers = page.get_by_role("status"), page.locator("td:first-child")
    expect(status).to_have_text("Showing 100 of 120 changes.")

    def submit_filter(**values):
        for label in ("Number", "Date", "Author"):
            page.get_by_label(label).fill(values.get(label, ""))
        page.get_by_role("button", name="Go").click()

    local_time = first.time.astimezone(timezone(timedelta(hours=9)))
    submit_filter(Date=f"{local_time - timedelta(days=1):%Y-%m-%d}")
    expect(status).to_have_text("No change matches.")
    submit_filter(Date=f"{local_time + timedelta(hours=1):%Y-%m-%d}", Number="#3")
    expect(numbers).to_have_text(["#3", "#2", "#1"])
    submit_filter(Author="ada ")
    expect(status).to_have_text("1 change in all.")
    page.get_by_role("link", name="#2").click()
    page.get_by_role("link", name="wall.png").click()
    expect(page.locator("figcaption")).to_have_text(
        [re.compile("^#2 .* 20 × 10$"), re.compile("^#1 .* 10 × 10$")]
    )
    expect(page.locator("table").last.locator("td:nth-child(2)")).to_have_text(["#3", "#2", "#1"])
    assert download_content(page, "w20") == create_png(20, 10)
    page.get_by_role("link", name="Show the newest").click()
    expect(page.locator("figcaption").first).to_contain_text("30 × 10")


def test_changes_marks_what_is_incomplete(page, client, token, depot):
    client.save_file(f"{depot}/a", b"", parents=[], idempotency_key=f"incomplete:{depot}")
    reply = client._get_json("changes", prefix=f"{depot}/") | {"is_numbering_behind": True}
    page.route(re.compile(r"/v1/changes\?"), lambda route: route.fulfill(json=reply))
    sign_in(page, token)
    open_view(page, view="changes", prefix=f"{depot}/")
    expect(page.get_by_text("have no number yet")).to_be_visible()
    page.get_by_role("row").filter(has_text="incomplete").get_by_role("link").click()
    expect(page.get_by_role("heading", name="Change 1")).to_be_visible()
    expect(page.get_by_text("incomplete")).to_be_visible()


def test_purged_version_is_marked_and_offers_no_content(page, client, url, token, depot):
    path = f"{depot}/poster.png"
    leaked = client.save_file(path, create_png(10, 10), parents=[], message="leaked")
    client.save_file(path, create_png(20, 10), parents=[leaked])
    variables = {"DELTASTORE_URL": url, "DELTASTORE_TOKEN": token}
    run_cli("purge", path, "--version", leaked.id, "--yes", **variables)
    sign_in(page, token)
    open_view(page, view="history", path=path)
    row = page.get_by_role("row").filter(has_text="leaked")
    expect(row).to_contain_text("purged")
    expect(row.locator("button, input")).to_have_count(0)
    expect(page.locator("figcaption")).to_contain_text(["20 × 10"])
    row.get_by_role("link", name="#1").click()
    expect(page.locator("tbody tr")).to_have_text([f"{path}addedpurged"])


def test_search_takes_paths_wildcards_and_pasted_text(page, client, token, depot):
    wall, level = f"{depot}/env/wall.png", f"{depot}/maps/Castle.umap"
    crate = f"{depot}/props/wood/crate.png"
    names = (wall, level, crate, f"{level}.bak", f"{depot}/env/floor.png")
    client.save_change(ChangeEntry(path, b"", []) for path in names)
    sign_in(page, token)
    for directory, text, expected in [
        (depot, "env/wall", wall),
        (depot, "*.UMAP", level),
        (depot, "Props", crate),
        (f" {depot} ", "wall ", wall),
        (depot, "maps/c?stle*p", level),
        (depot, '"D:\\work\\env\\wall.png"', wall),
        (f"{depot}/env", level, level),
        (wall, "", wall),
    ]:
        page.get_by_label("Directory").fill(directory)
        page.get_by_label("Name contains").fill(text)
        page.get_by_role("button", name="Search").click()
        expect(page.locator("td.wide")).to_have_text([expected])
        expect(page.locator("main")).to_have_attribute("aria-busy", "false")


def test_tickets_and_shallow_listings_follow_the_rights(client, url, token, depot):
    def send_request(target, token=""):
        request = urllib.request.Request(
            f"{url}/v1/{target}", None, {"Authorization": f"Bearer {token}"}
        )
        try:
            return json.load(urllib.request.urlopen(request))
        except urllib.error.HTTPError as error:
            return error.code

    names = ["art/a/1", "art/b/1", "art/b/2", "art0", "maps/1"]
    versions = client.save_change(ChangeEntry(f"{depot}/{name}", b"7", []) for name in names)
    variables = {"DELTASTORE_URL": url, "DELTASTORE_TOKEN": token}
    rights = ("--read", f"{depot}/art/b", "--read", f"{depot}/maps")
    user = run_cli("token", "create", "--user", "ada", *rights, **variables)["token"]
    for reader, expected in ((token, [0, 3, 4]), (user, [1, 4])):
        files = send_request(f"list?prefix={depot}/&shallow=true", reader)["files"]
        assert [file["path"] for file in files] == [versions[index].path for index in expected]

    ticket = send_request(f"tickets/{versions[1].path}", user)["ticket"]
    targets = [f"files/{v.path}?version={v.id}&ticket={ticket}" for v in versions]
    assert [send_request(target) for target in targets[:3]] == [401, 7, 401]
    assert send_request(f"tickets/{versions[0].path}", user) == 403
    assert send_request("whoami", ticket) == 401
    run_cli("token", "revoke", user, **variables)
    assert send_request(targets[1]) == 401


def save_entries(client, message, *entries):
    """Returns the versions of the change by path."""
    reply = client._send_json("POST", "/v1/changes", {"message": message, "entries": entries})
    return {version["path"]: SimpleNamespace(**version) for version in reply["versions"]}


def create_copy_entry(source, path, parents=()):
    copy = {"copy": {"path": source.path, "id": source.id}}
    return {"path": path, "parents": [parent.id for parent in parents], "source": copy}


def rename_file(client, source, path, parents=(), message=""):
    """Returns the version at `path`, and the deletion of `source`."""
    deletion = {"path": source.path, "parents": [source.id], "source": "deletion"}
    versions = save_entries(client, message, create_copy_entry(source, path, parents), deletion)
    return versions[path], versions[source.path]


def test_views_of_a_cut_off_site_are_marked(page, https_cluster):
    https_cluster.client.save_file("a/b", b"", parents=[])
    page.goto(f"{https_cluster.url}/#view=cluster")
    sign_in(page, https_cluster.token)
    https_cluster.kill_node(1)
    for view in ("files", "conflicts", "changes", "locks"):
        open_view(page, view=view, prefix="a/")
        expect(page.locator("main")).to_have_attribute("data-view", view)
        expect(page.locator("#age")).to_contain_text("may be outdated: site a cannot reach")
    https_cluster.start_node(1)
    expect(page.locator("#age")).to_have_text(re.compile(r"^As of [\d:]+$"))


def test_renames_to_different_paths_are_a_conflict(page, client, token, depot):
    for name, new_names in (("equal", ["same", "same"]), ("split", ["left", "right"])):
        source = client.save_file(f"{depot}/{name}", b"1", parents=[])
        for new_name in new_names:
            renamed, _ = rename_file(client, source, f"{depot}/{new_name}")
    renamed, _ = rename_file(client, renamed, f"{depot}/right2")
    sign_in(page, token)
    open_view(page, view="conflicts", prefix=f"{depot}/")
    expected_text = f"{depot}/split to {depot}/left and {depot}/right2"
    expect(page.locator("td.wide")).to_have_text([expected_text])
    client.delete_file(renamed.path, parents=[renamed.id])
    page.get_by_role("button", name="Refresh").click()
    expect(page.get_by_role("status")).to_have_text("No file has a conflict.")


def test_rename_conflict_is_shown_in_each_directory_and_to_restricted_tokens(
    page, client, url, token, depot
):
    old, left, right = (f"{depot}/{name}/a" for name in ("old", "left", "right"))
    source = client.save_file(old, b"1", parents=[])
    save_entries(client, "", create_copy_entry(source, f"{depot}/copy/a"))
    renamed, _ = rename_file(client, source, left)
    client.save_file(left, b"2", parents=[renamed.id])
    rename_file(client, rename_file(client, source, f"{depot}/middle/a")[0], right)
    conflict = [f"{old} to {left} and {right}"]
    target = f"/v1/list?prefix={depot}/&conflicts=true&concurrent_deletions=true"
    page_reply = client._send_json("GET", target, None)
    assert (page_reply["files"], page_reply["rename_conflicts"][0]["old_path"]) == ([], old)
    variables = {"DELTASTORE_URL": url, "DELTASTORE_TOKEN": token}
    for readable_names, directory, expected in [
        ([], "", conflict),
        ([], "old/", conflict),
        ([], "left/", conflict),
        ([], "right/", conflict),
        ([], "middle/", []),
        ([], "copy/", []),
        (["left", "right"], "", [f"A hidden path to {left} and {right}"]),
        (["right"], "", [f"A hidden path to {right} and 1 hidden path"]),
        (["old"], "", [f"{old} to 2 hidden paths"]),
        (["copy"], "", []),
    ]:
        rights = [f"--read={depot}/{name}" for name in readable_names or [""]]
        sign_in(page, run_cli("token", "create", "--user", "ada", *rights, **variables)["token"])
        open_view(page, view="conflicts", prefix=f"{depot}/{directory}")
        expect(page.get_by_role("heading")).to_have_text(f"{depot}/{directory}")
        status = "1 conflict in all." if expected else "No file has a conflict."
        expect(page.get_by_role("status")).to_have_text(status)
        expect(page.locator("td.wide")).to_have_text(expected)
        page.get_by_role("button", name="Sign out").click()
    sign_in(page, token)
    open_view(page, view="history", path=old)
    for path in (left, f"{depot}/middle/a"):
        expect(page.locator(".notice")).to_contain_text(f"renamed to {path}")


def test_conflicts_of_a_renamed_directory_take_one_listing_request(page, client, token, depot):
    entries = (ChangeEntry(f"{depot}/old/{index}", b"1", []) for index in range(1801))
    sources = client.save_change(entries)
    deletions = [{"path": old.path, "parents": [old.id], "source": "deletion"} for old in sources]
    for name in ("left", "right"):
        copies = [create_copy_entry(old, old.path.replace("/old/", f"/{name}/")) for old in sources]
        save_entries(client, name, *copies, *deletions)
    sign_in(page, token)
    urls = []
    page.on("request", lambda request: urls.append(request.url))
    open_view(page, view="conflicts", prefix=f"{depot}/right/")
    expect(page.get_by_role("status")).to_have_text("Showing 500 of 1,801 conflicts.")
    assert sum("%2Fright" in url or "/v1/log" in url or "/v1/changes" in url for url in urls) == 1


def test_view_of_a_lagging_site_is_marked(page, token, depot):
    page.route("**/v1/lag?", lambda route: route.fulfill(json={"site": "a", "lag_ms": 35_000}))
    sign_in(page, token)
    expect(page.locator("#age")).to_contain_text("may be outdated: site a is catching up")


def test_failed_download_shows_its_error(page, client, url, token, depot):
    leaked = client.save_file(f"{depot}/a", depot.encode(), parents=[], message="leaked")
    client.save_file(leaked.path, b"2", parents=[leaked])
    sign_in(page, token)
    open_view(page, view="history", path=leaked.path)
    button = page.get_by_role("row").filter(has_text="leaked").get_by_text("Download")
    expect(button).to_be_visible()
    variables = {"DELTASTORE_URL": url, "DELTASTORE_TOKEN": token}
    run_cli("purge", leaked.path, "--version", leaked.id, "--yes", **variables)
    button.click()
    expect(page.get_by_role("alert")).to_contain_text("purged")


def test_all_depots_includes_an_empty_depot_and_a_file_outside_any(page, client, token, depot):
    client.lock_files(f"{depot}/unsaved", workspace=f"desk-{depot}")
    path = client.save_file(f"{depot}.txt", b"1", parents=[]).path
    sign_in(page, token)
    open_view(page, view="locks")
    expect(page.get_by_text(f"desk-{depot}")).to_be_visible()
    open_view(page, view="changes")
    expect(page.get_by_role("listitem").filter(has_text=path)).to_be_visible()


def test_history_of_repeated_renames_is_in_order(page, client, token, depot):
    version, parents = client.save_file(f"{depot}/a", b"", parents=[], message="0"), []
    for index, name in ((1, "b"), (3, "a"), (5, "b")):
        version, *parents = rename_file(client, version, f"{depot}/{name}", parents, str(index))
        message = str(index + 1)
        version = client.save_file(
            version.path, bytes(index), parents=[version.id], message=message
        )
    sign_in(page, token)
    open_view(page, view="history", path=version.path)
    variables = {"DELTASTORE_URL": page.url.split("/#")[0], "DELTASTORE_TOKEN": token}
    log = run_cli("log", version.path, **variables)["versions"]
    expect(page.locator("td code")).to_have_text([entry["id"][:12] for entry in log])


def test_swap_and_change_of_case_are_renames(page, client, token, depot):
    first, second, third, fourth = (
        client.save_file(f"{depot}/{name}", name.encode(), parents=[]) for name in "abcd"
    )
    save_entries(
        client,
        "",
        create_copy_entry(second, first.path, [first]),
        create_copy_entry(first, second.path, [second]),
        create_copy_entry(third, f"{depot}/C", [third]),
        create_copy_entry(fourth, f"{depot}/e"),
    )
    client.list_changes(f"{depot}/")
    sign_in(page, token)
    open_view(page, view="change", prefix=f"{depot}/", change=5)
    expect(page.locator("td:nth-child(2)")).to_have_text(["renamed"] * 3 + ["copied"])


def test_five_digit_year_keeps_the_form(page, client, token, depot):
    client.save_file(f"{depot}/a", b"", parents=[])
    sign_in(page, token)
    open_view(page, view="changes", prefix=f"{depot}/")
    page.get_by_label("Date").fill("20267-01-01")
    page.get_by_role("button", name="Go").click()
    expect(page.get_by_role("status")).to_contain_text("a year of up to 9998")
    expect(page.get_by_label("Date")).to_have_value("20267-01-01")


def test_directories_are_folded_as_nodes_fold_them(page, client, token, depot):
    for index, name in enumerate(["\u0130", "i\u0307", "\u03c2", "\u03c3"]):
        client.save_file(f"{depot}/{name}-directory/{index}", b"1", parents=[])
    sign_in(page, token)
    open_view(page, view="files", prefix=f"{depot}/")
    expect(page.get_by_role("link", name="-directory")).to_have_count(3)


@pytest.mark.parametrize("width", [500, 720, 1000, 1400])
def test_long_author_leaves_download_in_view(page, client, url, depot, width):
    user = {"user": "w" * 256, "write": [depot]}
    token = client._send_json("POST", "/v1/tokens", user)["token"]
    path, author = f"{depot}/a.png", Client(url, token)
    author.save_file(path, create_png(1, 1), parents=[], message="first")
    author.lock_files(path, workspace="desk")
    page.set_viewport_size({"width": width, "height": 2000})
    sign_in(page, token)
    open_view(page, view="history", path=path)
    expect(page.get_by_role("button", name="Download")).to_be_in_viewport(ratio=0.99)
    expect(page.locator("td .user")).to_have_attribute("title", user["user"])
    for view in ("files", "changes"):
        open_view(page, view=view, prefix=f"{depot}/")
        expect(page.locator(f"main[data-view={view}] td time")).to_be_in_viewport(ratio=0.99)


def test_filter_finds_files_of_a_large_change_and_outlasts_a_visit(page, client, token, depot):
    old = client.save_file(f"{depot}/\u00c9cole/old", b"1", parents=[])
    entries = [ChangeEntry(f"{depot}/d{index % 7}/f{index:04}", b"", []) for index in range(3000)]
    client.save_change([*entries, ChangeEntry(old.path, b"2", [old])])
    sign_in(page, token)
    open_view(page, view="change", prefix=f"{depot}/", change=2)
    for text, expected_status in [
        ("", "Showing 100 of 3,001 files."),
        ("/D3/ /f29", "15 matching files in all."),
        ("absent", "No file matches."),
        ("added", "Showing 100 of 3,000 matching files."),
        ("e\u0301COLE modified", "1 matching file in all."),
    ]:
        page.get_by_label("Filter").fill(text)
        expect(page.get_by_role("status")).to_have_text(expected_status)
    page.get_by_role("link", name="old", exact=True).click()
    expect(page.get_by_role("heading", name="All versions")).to_be_visible()
    page.go_back()
    expect(page.get_by_role("status")).to_have_text("1 matching file in all.")


def compare_row(page, text):
    page.get_by_role("row").filter(has_text=text).get_by_role("button", name="Compare").click()


def test_comparison_shows_changed_lines_as_text(page, client, token, depot):
    lines = [f"line {index}\n" for index in range(1, 21)]
    text = client.save_file(f"{depot}/text", "".join(lines).encode(), parents=[])
    binary = client.save_file(f"{depot}/binary", b"\0" * (8 << 20), parents=[])
    lines[1], lines[19] = f"{MARKUP}\u202e\r\n", "line 20"
    edits = [(text, "".join(lines).encode()), (binary, b"\0")]
    client.save_change([ChangeEntry(old.path, new, [old]) for old, new in edits], message="edit")
    sign_in(page, token)
    open_view(page, view="change", prefix=f"{depot}/", change=3)
    compare_row(page, "/text")
    expect(page.locator(".lines tbody tr")).to_have_text(
        [
            "11line 1",
            "2\u2212line 2",
            f"2+{MARKUP}\\u{{202e}}CRLF",
            *(f"{number}{number}line {number}" for number in (3, 4, 5, 17, 18, 19)),
            "20\u2212line 20",
            "20+line 20no newline",
        ]
    )
    expect(page.locator(".follows-gap")).to_have_text("1717line 17")
    expect(page.locator("img")).to_have_count(0)
    compare_row(page, "/binary")
    expect(page.get_by_text("The file is binary.")).to_be_visible()
    compare_row(page, "/text")
    expect(page.locator(".lines")).to_be_hidden()
    open_view(page, view="history", path=text.path)
    compare_row(page, text.id[:12])
    expect(page.locator(".lines ins")).to_have_count(20)


def test_comparison_shows_bytes_that_are_not_utf_8(page, client, token, depot):
    unchanged = "na\u00efve \U0001f480\n".encode()
    old = client.save_file(f"{depot}/shop.ini", b"Caf\xe9\n" + unchanged, parents=[])
    client.save_file(old.path, b"Caf\xe8\n" + unchanged, parents=[old])
    sign_in(page, token)
    open_view(page, view="change", prefix=f"{depot}/", change=2)
    expect(page.locator("main")).to_have_attribute("data-view", "change")
    compare_row(page, "shop.ini")
    expect(page.locator("del, ins")).to_have_text(["Caf\\xe9", "Caf\\xe8"])
    expect(page.locator(".lines tbody tr").last).to_have_text("22na\u00efve \U0001f480")


def test_file_of_a_branch_merge_is_merged_and_new(page, client, token, depot):
    source = client.save_file(f"{depot}/main/enemy", b"health\n", parents=[])
    entry = create_copy_entry(source, f"{depot}/feature/enemy") | {"origin": "merge"}
    save_entries(client, "Merge", entry)
    client.list_changes(f"{depot}/")
    sign_in(page, token)
    open_view(page, view="change", prefix=f"{depot}/", change=2)
    # The previous view, which has many such cells, stays until this one has loaded.
    expect(page.locator("main")).to_have_attribute("data-view", "change")
    expect(page.locator("td:nth-child(2)")).to_have_text("merged")
    compare_row(page, "feature")
    expect(page.locator("ins")).to_have_text("health")
    open_view(page, view="history", path=entry["path"])
    expect(page.locator("main")).to_have_attribute("data-view", "history")
    expect(page.get_by_text(f"merged from {source.path}")).to_be_visible()


def test_token_without_the_status_right_is_shown_no_outage(page, token):
    page.route("**/v1/lag?", lambda route: route.fulfill(status=403, json={"error": "forbidden"}))
    sign_in(page, token)
    expect(page.locator("#age")).to_contain_text("checking the sites needs the status right")


def test_many_insertions_show_no_other_line_as_changed(page):
    old_lines, new_lines = [], []
    for index in range(100):
        record = [f"object {index}", "x", "y", "x"]
        old_lines += record
        new_lines += record + [f"inserted {index}"] * 50
    script = "async (pair) => (await import('/web/lines.js')).compareLines(...pair)"
    result = page.evaluate(script, [old_lines, new_lines])
    changed = [row for row in result["rows"] if not {"oldIndex", "newIndex"} <= set(row)]
    assert result["isMinimal"]
    assert [(row["newIndex"], row["line"]) for row in changed] == [
        (index, line) for index, line in enumerate(new_lines) if line.startswith("inserted")
    ]


def count_common_lines(old_lines, new_lines):
    counts = [0] * (len(new_lines) + 1)
    for old_line in old_lines:
        previous = counts[:]
        for index, new_line in enumerate(new_lines):
            matched_count = previous[index] + (old_line == new_line)
            counts[index + 1] = max(matched_count, previous[index + 1], counts[index])
    return counts[-1]


def test_line_differences_give_the_new_text_with_the_fewest_edits(page):
    rng = Random(1)
    pairs = [[rng.choices("abc", k=rng.randrange(30)) for _ in range(2)] for _ in range(500)]
    too_different = [
        ["same", *(f"{side}{index}" for index in range(3000)), "same"] for side in "ab"
    ]
    script = """async (pairs) => {
        const { compareLines } = await import("/web/lines.js");
        return pairs.map((pair) => compareLines(...pair));
    }"""
    *results, fallback = page.evaluate(script, [*pairs, too_different])
    assert (fallback["isMinimal"], len(fallback["rows"])) == (False, 6002)
    for (old_lines, new_lines), result in zip(pairs, results, strict=True):
        rows = result["rows"]
        removed = {row["oldIndex"] for row in rows if "newIndex" not in row}
        added = {row["newIndex"] for row in rows if "oldIndex" not in row}
        kept = [line for index, line in enumerate(old_lines) if index not in removed]
        assert kept == [line for index, line in enumerate(new_lines) if index not in added]
        assert result["isMinimal"] and len(kept) == count_common_lines(old_lines, new_lines)
        for lines, name in ((old_lines, "oldIndex"), (new_lines, "newIndex")):
            assert all(lines[row[name]] == row["line"] for row in rows if name in row)


def test_shelf_is_listed_compared_and_downloaded(page, client, url, depot, tmp_path, monkeypatch):
    grant = {"user": f"{depot}/{MARKUP}", "write": [depot]}
    variables = {"DELTASTORE_URL": url}
    variables["DELTASTORE_TOKEN"] = client._send_json("POST", "/v1/tokens", grant)["token"]
    client.save_file(f"{depot}/old.txt", b"same\nbefore\n", parents=[])
    client.save_file(f"{depot}/wall.png", create_png(10, 10), parents=[])
    run_cli("clone", depot, tmp_path / "workspace", **variables)
    monkeypatch.chdir(tmp_path / "workspace")
    run_cli("mv", "old.txt", "new.txt", **variables)
    Path("new.txt").write_bytes(b"same\nafter\n")
    Path("wall.png").write_bytes(create_png(20, 10))
    name = run_cli("shelve", "-m", "For review", **variables)["shelf"]
    sign_in(page, variables["DELTASTORE_TOKEN"])
    open_view(page, view="files", prefix=f"{depot}/")
    page.get_by_role("link", name="Shelves").click()
    expect(page.get_by_role("status")).to_have_text("1 shelf in all.")
    page.get_by_role("link", name=name).click()
    expect(page.get_by_role("heading")).to_have_text(f"Shelf {name}")
    expect(page.locator("td:nth-child(2)")).to_have_text(["renamed", "modified"])
    assert download_content(page, "new.txt") == b"same\nafter\n"
    compare_row(page, "new.txt")
    expect(page.locator("del, ins")).to_have_text(["before", "after"])
    compare_row(page, "wall.png")
    expect(page.locator("figcaption")).to_contain_text(["10 \u00d7 10", "20 \u00d7 10"])
    run_cli("shelf", "delete", name, **variables)
    page.get_by_role("link", name="Other shelves").click()
    # The previous view, which has two status lines, stays until the next one has loaded.
    expect(page.locator("main")).to_have_attribute("data-view", "shelves")
    expect(page.get_by_role("status")).to_have_text("No shelves.")


def test_comparison_shows_the_changed_part_of_a_long_line(page, client, token, depot):
    lines = ["\U0001f480" * 3000 + f"value={value}" + "x" * 5000 for value in (17, 42)]
    old = client.save_file(f"{depot}/scene", lines[0].encode(), parents=[])
    client.save_file(old.path, lines[1].encode(), parents=[old])
    sign_in(page, token)
    open_view(page, view="change", prefix=f"{depot}/", change=2)
    expect(page.locator("main")).to_have_attribute("data-view", "change")
    compare_row(page, "scene")
    patterns = [re.compile(f"^(\U0001f480)+value={value}x+$") for value in (17, 42)]
    expect(page.locator("del, ins")).to_have_text(patterns)
    assert len(page.locator("ins").text_content()) <= 2000
    page.get_by_role("button", name="more characters").last.click()
    expect(page.locator("ins")).to_have_text(lines[1])


def test_view_is_marked_until_the_other_sites_have_confirmed_it(page, token):
    page.route("**/v1/lag?", lambda route: None)
    sign_in(page, token)
    # The text is read as soon as the view shows, because a timeout marks it later in any case.
    script = "() => document.getElementById('age').textContent"
    assert re.search("unconfirmed|may be outdated", page.wait_for_function(script).json_value())


def test_inherited_file_is_unchanged_and_needs_no_list_of_its_branch(page, client, depot):
    client.save_file(f"{depot}/main/enemy", b"health\n", parents=[])
    client.create_branch(f"{depot}/main/", f"{depot}/release/")
    grant = {"user": depot, "read": [f"{depot}/release/"]}
    urls = []
    page.on("request", lambda request: urls.append(request.url))
    sign_in(page, client._send_json("POST", "/v1/tokens", grant)["token"])
    open_view(page, view="history", path=f"{depot}/release/enemy")
    expect(page.get_by_text(f"copied from {depot}/main/enemy")).to_be_visible()
    compare_row(page, "copied from")
    expect(page.get_by_text("The content is unchanged.")).to_be_visible()
    assert [url for url in urls if "/v1/changes/" in url] == []


def test_focus_outlasts_a_comparison_and_a_periodic_refresh(page, client, token, depot):
    version = client.save_file(f"{depot}/level", b"1\n", parents=[])
    client.lock_files(version.path, workspace="desk")
    sign_in(page, token)
    open_view(page, view="history", path=version.path)
    button = page.get_by_role("button", name="Compare")
    button.press("Enter")
    expect(page.locator("ins")).to_have_text("1")
    expect(button).to_be_focused()
    open_view(page, view="locks", prefix=f"{depot}/")
    expect(page.locator("main")).to_have_attribute("data-view", "locks")
    link = page.get_by_role("link", name="level")
    link.focus()
    client.lock_files(f"{depot}/another", workspace="desk")
    expect(page.get_by_role("link", name="another")).to_be_visible()
    expect(link).to_be_focused()


def test_reason_of_an_outdated_view_fits_a_phone(page, token):
    page.route("**/v1/lag?", lambda route: route.fulfill(status=403, json={"error": "forbidden"}))
    page.set_viewport_size({"width": 320, "height": 800})
    sign_in(page, token)
    expect(page.locator("#age")).to_contain_text("status right")
    assert page.locator("#age").evaluate("(age) => age.getBoundingClientRect().right <= 320")


def test_download_of_a_purged_shelved_file_names_its_path(
    page, client, url, token, depot, tmp_path, monkeypatch
):
    variables = {"DELTASTORE_URL": url, "DELTASTORE_TOKEN": token}
    client.save_file(f"{depot}/poster", b"public", parents=[])
    run_cli("clone", depot, tmp_path / "workspace", **variables)
    monkeypatch.chdir(tmp_path / "workspace")
    Path("poster").write_bytes(b"secret")
    name = run_cli("shelve", "-m", "Draft", **variables)["shelf"]
    sign_in(page, token)
    open_view(page, view="shelf", name=name)
    button = page.get_by_role("button", name="Download")
    expect(button).to_be_visible()
    digest = run_cli("purge", f"{depot}/poster", **variables)["digest"]
    run_cli("purge", f"{depot}/poster", "--digest", digest, "--yes", **variables)
    button.click()
    expect(page.get_by_role("alert")).to_contain_text(f"{depot}/poster")
