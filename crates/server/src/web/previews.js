// Image versions side by side, with a shared zoom and scroll position.

import { createElement, createText, getStoredPath, hasContent } from "./common.js";
import { requestBlob } from "./requests.js";

const PREVIEW_BYTES_MAX = 64 << 20;
// Raster formats only: an SVG file can hold script.
const IMAGE_NAME = /\.(png|jpe?g|gif|webp|bmp|avif)$/i;
const ZOOM_FACTORS = [0.25, 0.5, 1, 2, 4, 8];

export const hasPreview = (version) =>
  hasContent(version) && version.size <= PREVIEW_BYTES_MAX && IMAGE_NAME.test(version.path);

async function loadImage(image, version) {
  image.src = URL.createObjectURL(await requestBlob("files", getStoredPath(version), { version: version.id }));
  await image.decode().finally(() => URL.revokeObjectURL(image.src));
  image.style.setProperty("--width", `${image.naturalWidth}px`);
}

function createFigure(version, container, title) {
  const [image, size] = [createElement("img", { alt: `Version ${version.id}`, hidden: true }), createElement("span", {}, ", loading…")];
  const caption = createElement("figcaption", {}, title, ` ${version.id.slice(0, 12)} by `, createText(version.author), size);
  loadImage(image, version).then(
    () => ([image.hidden, size.textContent] = [false, `, ${image.naturalWidth} × ${image.naturalHeight}`]),
    (error) => {
      size.remove();
      image.replaceWith(error.message);
    },
  );
  const onscroll = ({ target }) => {
    if (!target.matches(":hover")) return;
    for (const other of container.querySelectorAll(".viewport:not(:hover)")) other.scrollTo(target.scrollLeft, target.scrollTop);
  };
  return createElement("figure", {}, createElement("div", { className: "viewport", onscroll }, image), caption);
}

/**
 * Returns the panel, and a function that returns a checkbox of a version's preview. `shownVersions`
 * has the versions by id, and follows the checkboxes.
 */
export function createPreviewPanel(shownVersions, createTitle) {
  const container = createElement("div", { className: "previews" });
  const onchange = ({ target }) => {
    container.classList.toggle("zoomed", target.value !== "");
    container.style.setProperty("--zoom", target.value);
  };
  const options = [new Option("Fit", ""), ...ZOOM_FACTORS.map((factor) => new Option(`${factor * 100}%`, factor))];
  const zoom = createElement("p", {}, createElement("label", {}, "Zoom ", createElement("select", { onchange }, options)));
  const [figures, checkboxes] = [new Map(), []];
  const showFigure = (version) => {
    figures.set(version.id, container.appendChild(createFigure(version, container, createTitle(version))));
    shownVersions.set(version.id, version);
  };
  const createToggle = (version) => {
    const checkbox = createElement("input", { type: "checkbox", value: version.id, checked: shownVersions.has(version.id) });
    checkbox.onchange = () => {
      if (shownVersions.delete(version.id)) figures.get(version.id).remove();
      else showFigure(version);
      // A version can have a row in two tables.
      for (const other of checkboxes) other.checked = shownVersions.has(other.value);
    };
    checkboxes.push(checkbox);
    return createElement("label", {}, checkbox, " Preview");
  };
  shownVersions.forEach(showFigure);
  return [createElement("section", {}, zoom, container), createToggle];
}
