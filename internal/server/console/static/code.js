// Files and diffs. As in draw.js, all that a repository holds becomes text nodes.

import { element } from "./draw.js";

// A page shows so many lines of patches at first. The other files are drawn when they are opened.
const OPEN_LINES = 3000;

// visible spells out the characters that would hide or reorder what a reader sees. It spares the joiners and the two selectors
// without which emoji and some scripts cannot be written.
const UNSEEN = /[\0-\x08\v-\x1f\x7f-\x9f\u2028\u2029\ufff9-\ufffb]|(?![\u200c\u200d\ufe0e\ufe0f])\p{Default_Ignorable_Code_Point}/gu;
export const visible = (text) => text.replace(UNSEEN, (c) => `‹U+${c.codePointAt(0).toString(16).toUpperCase().padStart(4, "0")}›`);

const cell = (text) => element("td", {}, visible(text));

function rows(lines, draw) {
  const made = element("table", { class: "code" });
  lines.forEach((line, i) => made.append(draw(line, i + 1)));
  return made;
}

// listing numbers a file's lines, each with an address of its own.
export function listing(text) {
  return rows(text.replace(/\r?\n$/, "").split(/\r?\n/), (line, n) =>
    element("tr", { id: `L${n}` }, element("th", {}, element("a", { href: `#L${n}` }, n)), cell(line)));
}

function patch(lines) {
  let before, after;
  return rows(lines, (line) => {
    const change = { "@": "hunk", "+": "added", "-": "removed", " ": "same" }[line[0]] ?? "hunk";
    if (line[0] === "@") [, before, after] = line.match(/-(\d+).*?\+(\d+)/);
    const numbers = [["removed", "same"].includes(change) ? before++ : "", ["added", "same"].includes(change) ? after++ : ""];
    return element("tr", { class: change }, ...numbers.map((n) => element("th", {}, n)), cell(line.replace(/\r$/, "␍")));
  });
}

const KINDS = { 100644: "a plain file", 100755: "an executable", 120000: "a symbolic link", 160000: "a submodule" };
const kind = (mode) => KINDS[mode] ?? `of mode ${mode}`;

// modes says what a patch does not: that a file is no plain one, or has become another kind.
function modes({ mode, previous_mode }) {
  if (previous_mode) return ` from ${kind(previous_mode)} to ${kind(mode)}`;
  return mode === "100644" ? "" : ` (${kind(mode)})`;
}

export function diff(files) {
  let drawn = 0;
  return files.map((file) => {
    const lines = file.patch?.split("\n") ?? [];
    const name = visible((file.previous_filename ? `${file.previous_filename} → ` : "") + file.filename);
    const made = element("details", { class: "file" }, element("summary", {},
      element("b", {}, name), ` ${file.status}${modes(file)} `, element("ins", {}, `+${file.additions}`), " ", element("del", {}, `−${file.deletions}`), " ",
      file.blob_url ? element("a", { href: new URL(file.blob_url).pathname }, "View") : ""));
    const why = file.changes ? "This change is too large to show." : "No lines to show: the content is the same, binary or too large.";
    made.addEventListener("toggle", () => made.append(file.patch ? patch(lines) : element("p", {}, why)), { once: true });
    drawn += lines.length;
    made.open = drawn <= OPEN_LINES;
    return made;
  });
}
