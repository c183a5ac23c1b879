// Elements are built from nodes and never from markup, as ref and user names are anyone's to choose.

const SVG_TAGS = new Set(["svg", "line", "polyline", "rect", "text", "title"]);

export const CHART_POINTS = 60;

export function element(tag, attributes, ...children) {
  const made = SVG_TAGS.has(tag) ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.append(...children);
  return made;
}

export function table(headings, rows, empty) {
  if (rows.length === 0) return element("p", {}, empty);
  const row = (tag, cells) => element("tr", {}, ...cells.map((cell) => element(tag, {}, cell)));
  return element("table", {}, row("th", headings), ...rows.map((cells) => row("td", cells)));
}

export const number = (n) => Math.max(n, 0).toLocaleString("en", { maximumFractionDigits: n < 100 ? 1 : 0 });

export function bytes(n) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(n, 1)) / 10));
  return `${number(n / 1024 ** power)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

// chart draws some fields of the latest samples, given as {label: field}.
export function chart(samples, series) {
  const [width, height, left] = [640, 150, 44];
  const most = Math.max(1, ...samples.flatMap((sample) => Object.values(series).map((field) => sample[field])));
  const unit = 10 ** Math.floor(Math.log10(most));
  const top = Math.ceil(most / unit) * unit;
  const x = (i) => width - ((samples.length - 1 - i) * (width - left)) / (CHART_POINTS - 1);
  const y = (value) => height - 8 - (value / top) * (height - 16);

  const picture = element("svg", { viewBox: `0 0 ${width} ${height}`, role: "img" });
  for (const value of [0, top / 2, top]) {
    picture.append(
      element("line", { x1: left, x2: width, y1: y(value), y2: y(value) }),
      element("text", { x: left - 6, y: y(value) + 4, "text-anchor": "end" }, number(value)),
    );
  }
  const legend = element("div", { class: "legend" });
  Object.entries(series).forEach(([label, field], n) => {
    const points = samples.map((sample, i) => `${x(i)},${y(sample[field])}`).join(" ");
    picture.append(element("polyline", { class: `series-${n}`, points }));
    legend.append(element("span", { class: `series-${n}` }, element("b", {}, number(samples.at(-1)[field])), ` ${label}`));
  });
  return [legend, picture];
}

// levels draws a line's packs oldest first, each on the row of its size.
export function levels(packs) {
  const [width, row, left] = [400, 26, 52];
  const top = Math.max(...packs.map((pack) => pack.level));
  const weight = (pack) => 1 + pack.level;
  const step = (width - left) / Math.max(12, packs.reduce((sum, pack) => sum + weight(pack), 0));
  const picture = element("svg", { viewBox: `0 0 ${width} ${(top + 1) * row}`, role: "img" });
  for (let level = 0; level <= top; level++) {
    const y = (top - level + 1) * row - 1;
    picture.append(element("line", { x1: 0, x2: width, y1: y, y2: y }), element("text", { x: 0, y: y - 8 }, `level ${level}`));
  }
  let x = left;
  for (const pack of packs) {
    const place = pack.nodes ? `on nodes ${pack.nodes.join(", ")}` : "in the bucket";
    const box = { x, y: (top - pack.level) * row + 3, width: weight(pack) * step, height: row - 7, rx: 2 };
    picture.append(element("rect", { ...box, class: pack.nodes ? "" : "bucket" },
      element("title", {}, `positions ${pack.first} to ${pack.last}, ${bytes(pack.bytes)}, ${place}`)));
    x += box.width;
  }
  return picture;
}
