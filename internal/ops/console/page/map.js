// The map of routes, and the figures of the one that is pointed at or chosen.

import { byId, element, named, show } from "./dom.js";
import { choose, chosen, chosenMeasure } from "./view.js";
import { number, units } from "./words.js";

const colours = { unseen: "#f3f6f8", problem: "#c62f2f", label: "#5a6b78", chosen: "#d98a00" };
// Names take the room that the longest needs, from this many pixels up to this share of the map.
const [leastLabelWidth, mostLabelShare] = [72, 0.4];
const labelGap = 5;
/** @type {Record<string, [number, number] | undefined>} */
const arrows = { ArrowUp: [-1, 0], ArrowDown: [1, 0], ArrowLeft: [0, -1], ArrowRight: [0, 1] };
const map = /** @type {HTMLCanvasElement} */ (byId("map"));

/** @type {import("./words.js").Overview | undefined} */
let overview;
/** @type {{from: string, to: string} | undefined} */
let pointed;
let labelWidth = leastLabelWidth;

/** @param {number} px */
const font = (px) => `${px}px Inter, system-ui, sans-serif`;

/**
 * Breaks a name into at most so many lines that fit beside the map. If they cannot hold it, its middle is left out.
 * @type {(pen: CanvasRenderingContext2D, name: string, most: number) => string[]}
 */
function linesOf(pen, name, most) {
  for (let kept = name.length; ; kept--) {
    const text = kept === name.length ? name : `${name.slice(0, kept >> 1)}…${name.slice(name.length - ((kept + 1) >> 1))}`;
    const lines = [""];
    for (const letter of text) {
      if (pen.measureText(lines.at(-1) + letter).width > labelWidth - labelGap) lines.push("");
      lines[lines.length - 1] += letter;
    }
    if (lines.length <= most || kept === 0) return lines;
  }
}

/** @type {(pen: CanvasRenderingContext2D, now: import("./words.js").Overview, step: number) => void} */
function drawNames(pen, now, step) {
  const height = Math.min(12, step);
  pen.font = font(height);
  pen.textBaseline = "middle";
  now.ledgers.forEach((ledger, at) => {
    pen.fillStyle = Object.hasOwn(now.stopped, ledger.name) ? colours.problem : colours.label;
    const lines = linesOf(pen, ledger.name, Math.max(1, Math.floor(step / height) - 1));
    lines.forEach((line, row) => {
      const middle = labelWidth + (at + 0.5) * step + (row - (lines.length - 1) / 2) * height;
      pen.textAlign = "right";
      pen.fillText(line, labelWidth - labelGap, middle);
      pen.save();
      pen.rotate(-Math.PI / 2);
      pen.textAlign = "left";
      pen.fillText(line, labelGap - labelWidth, middle);
      pen.restore();
    });
  });
}

/** @param {import("./words.js").Overview} now */
export function drawMap(now) {
  overview = now;
  const [measure, relay, size] = [chosenMeasure(), chosen("relay"), map.clientWidth];
  map.width = map.height = Math.round(size * devicePixelRatio);
  const pen = /** @type {CanvasRenderingContext2D} */ (map.getContext("2d"));
  pen.scale(devicePixelRatio, devicePixelRatio);
  pen.font = font(Math.min(12, size / now.ledgers.length));
  const widest = Math.max(...now.ledgers.map((ledger) => pen.measureText(ledger.name).width)) + 2 * labelGap;
  labelWidth = Math.max(leastLabelWidth, Math.min(widest, mostLabelShare * size));
  const step = (size - labelWidth) / now.ledgers.length;
  const place = new Map(now.ledgers.map((ledger, at) => [ledger.name, labelWidth + at * step]));
  const most = now.routes.reduce((largest, route) => Math.max(largest, route[measure] ?? 0), 1);

  pen.fillStyle = colours.unseen;
  pen.fillRect(labelWidth, labelWidth, size, size);
  for (const route of now.routes) {
    const [x, y, value] = [place.get(route.to), place.get(route.from), route[measure]];
    if (x === undefined || y === undefined || (value === undefined && !route.problem)) continue;
    const depth = Math.log1p(value ?? 0) / Math.log1p(most);
    pen.globalAlpha = relay && route.carrier !== relay && !route.problem ? 0.12 : 1;
    pen.fillStyle = route.problem ? colours.problem : `hsl(202 ${35 + 50 * depth}% ${88 - 66 * depth ** 1.5}%)`;
    pen.fillRect(x, y, step - 1, step - 1);
  }
  pen.globalAlpha = 1;
  const [x, y] = [place.get(chosen("to")), place.get(chosen("from"))];
  if (x !== undefined && y !== undefined) {
    pen.strokeStyle = colours.chosen;
    pen.lineWidth = 2;
    pen.strokeRect(x, y, step - 1, step - 1);
  }
  drawNames(pen, now, step);
  const legend = `Rows send to columns. Darkest is ${number(most)} ${units[measure]}, on a log scale. Red: a problem. Grey: not seen.`;
  show(byId("legend"), new Text(legend));
  drawFigures();
}

function drawFigures() {
  const { from, to } = pointed ?? { from: chosen("from"), to: chosen("to") };
  if (from === to || !from || !to) {
    return show(byId("pointed"), named("hint", element("span", "quiet", "Point at a route, tap it, or use the arrow keys on the map.")));
  }
  const route = overview?.routes.find((candidate) => candidate.from === from && candidate.to === to);
  const figures = Object.entries(units).flatMap(([measure, unit]) => {
    const value = route?.[/** @type {import("./words.js").Measure} */ (measure)];
    return value === undefined ? [] : [`${number(value)} ${unit}`];
  });
  const facts = [route?.problem, ...(figures.length > 0 ? figures : ["not seen from here"]), route?.carrier && `carried by ${route.carrier}`];
  show(byId("pointed"), element("strong", "", `${from} → ${to}`), new Text(`: ${facts.filter(Boolean).join(", ")}`));
}

/** @param {MouseEvent} event */
function under(event) {
  const ledgers = overview?.ledgers ?? [];
  /** @param {number} offset */
  const at = (offset) => ledgers[Math.floor(((offset - labelWidth) / (map.clientWidth - labelWidth)) * ledgers.length)]?.name ?? "";
  const [from, to] = [at(event.offsetY), at(event.offsetX)];
  return from && to ? { from, to } : undefined;
}

map.onpointermove = (event) => {
  pointed = under(event);
  drawFigures();
};

map.onpointerleave = () => {
  pointed = undefined;
  drawFigures();
};

map.onclick = (event) => choose(under(event) ?? { from: "", to: "" });

map.onkeydown = (event) => {
  const arrow = arrows[event.key];
  if (!overview || !arrow || event.altKey || event.metaKey) return;
  event.preventDefault();
  const names = overview.ledgers.map((ledger) => ledger.name);
  /** @type {(name: string, by: number) => string} */
  const moved = (name, by) => names[Math.max(0, names.indexOf(name)) + by] ?? name;
  pointed = undefined;
  choose({ from: moved(chosen("from"), arrow[0]), to: moved(chosen("to"), arrow[1]) }, true);
};
