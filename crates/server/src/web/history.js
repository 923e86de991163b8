// A file's history: the version graph, image previews and downloads.

import {
  createBadge, createButton, createElement, createLink, createPagedTable, createPathLinks,
  createRow, formatSize, formatTime, requestJson, sendRequest,
} from "./common.js";

const PAGE_LENGTH = 200;
const ROW_HEIGHT = 34;
const LANE_WIDTH = 16;
const PREVIEW_BYTES_MAX = 64 << 20;
const INITIAL_PREVIEW_COUNT_MAX = 4;
// Raster formats only: an SVG file can hold script.
const IMAGE_NAME = /\.(png|jpe?g|gif|webp|bmp|avif)$/i;
const OBJECT_URL_LIFETIME_MS = 60_000;

function createShape(name, attributes) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", name);
  for (const [key, value] of Object.entries(attributes)) shape.setAttribute(key, value);
  return shape;
}

/** Draws one row of the graph and advances `lanes`, the ids that the lines above wait for. */
function drawGraphRow(lanes, version, isHead) {
  const above = [...lanes];
  const claimLane = (id) => {
    const index = [lanes.indexOf(id), lanes.indexOf(null), lanes.length].find((at) => at >= 0);
    lanes[index] = id;
    return index;
  };
  const getX = (lane) => (lane + 0.5) * LANE_WIDTH;
  const column = claimLane(version.id);
  const middle = ROW_HEIGHT / 2;
  const drawCurve = (lane, y) =>
    `M${getX(column)} ${middle} Q${getX(lane)} ${middle} ${getX(lane)} ${y}`;
  const lines = above.map((id, lane) => {
    if (id !== version.id) return id === null ? "" : `M${getX(lane)} 0 V${ROW_HEIGHT}`;
    lanes[lane] = null;
    return drawCurve(lane, 0);
  });
  lanes[column] = version.parents[0] ?? null;
  version.parents.forEach((id, index) => {
    lines.push(drawCurve(index === 0 ? column : claimLane(id), ROW_HEIGHT));
  });
  const drawing = createShape("svg", { width: lanes.length * LANE_WIDTH, height: ROW_HEIGHT });
  const point = { cx: getX(column), cy: middle, r: isHead ? 6 : 4, class: isHead ? "head" : "" };
  drawing.append(createShape("path", { d: lines.join(" ") }), createShape("circle", point));
  return drawing;
}

/** Returns a URL of the content. Its type keeps a browser from rendering it as a page. */
async function createContentUrl(version) {
  const blob = await (await sendRequest("files", version.path, { version: version.id })).blob();
  const url = URL.createObjectURL(blob.slice(0, blob.size, "application/octet-stream"));
  setTimeout(() => URL.revokeObjectURL(url), OBJECT_URL_LIFETIME_MS);
  return url;
}

async function downloadVersion(version) {
  const download = version.path.split("/").pop();
  createElement("a", { href: await createContentUrl(version), download }).click();
}

const hasPreview = (version) =>
  !version.deleted && version.size <= PREVIEW_BYTES_MAX && IMAGE_NAME.test(version.path);

function createPreview(version) {
  const caption = `${version.id.slice(0, 12)} by ${version.author} at ${version.site}`;
  const image = createElement("img", { alt: `Version ${caption}` });
  createContentUrl(version).then(
    (url) => (image.src = url),
    (error) => image.replaceWith(error.message),
  );
  return createElement("figure", {}, image, createElement("figcaption", {}, caption));
}

function createPreviewToggle(version, previews, checked) {
  const checkbox = createElement("input", { type: "checkbox", checked });
  let figure = null;
  checkbox.onchange = () => {
    if (checkbox.checked) previews.append((figure ??= createPreview(version)));
    else figure?.remove();
  };
  checkbox.onchange();
  return createElement("label", {}, checkbox, " Preview");
}

function describeSource({ copied_from: source }) {
  if (source === null) return [];
  return [" (from ", createLink({ view: "history", path: source.path }, source.path), ")"];
}

export async function renderHistory(route) {
  const path = route.get("path") ?? "";
  const { heads } = await requestJson("heads", path);
  const headIds = heads.map((head) => head.id);
  const headLabel = heads.length > 1 ? "unmerged head" : "head";
  // Compare the unmerged heads with each other, or the only head with its parents.
  const comparedIds = heads.length > 1 ? headIds : [...headIds, ...heads[0].parents];
  const previewIds = comparedIds.slice(0, INITIAL_PREVIEW_COUNT_MAX);
  const previews = createElement("div", { className: "previews" });
  const lanes = [];
  const createVersionRow = (version) => {
    const isHead = headIds.includes(version.id);
    const isPreviewed = previewIds.includes(version.id);
    const cells = [
      drawGraphRow(lanes, version, isHead),
      createElement("code", { title: version.id }, version.id.slice(0, 12)),
      [isHead ? createBadge(headLabel) : null, version.message, ...describeSource(version)],
      version.author,
      version.site,
      formatTime(version.time),
      formatSize(version),
      hasPreview(version) ? createPreviewToggle(version, previews, isPreviewed) : null,
      version.deleted ? null : createButton("Download", () => downloadVersion(version)),
    ];
    return createRow(cells, 2);
  };
  const headings = ["", "Version", "Message", "Author", "Site", "Time", "Size", "", ""];
  const table = await createPagedTable(headings, async (cursor) => {
    const page = await requestJson("log", path, { limit: PAGE_LENGTH, cursor });
    return [page.versions.map(createVersionRow), page.next_cursor];
  });
  return [createElement("h1", {}, createPathLinks(path)), previews, ...table];
}
