import { api, root } from "./api.js";
import { isLive, isRepoPage, showRepo } from "./browse.js";
import { CHART_POINTS, bytes, chart, element, levels, number, table } from "./draw.js";

const HEADS = "refs/heads/";
const $ = (id) => document.getElementById(id);
const show = (id, ...nodes) => $(id).replaceChildren(...nodes);
const short = (ref) => ref.replace(HEADS, "");
const state = (text, good) => element("span", { class: good ? "good" : "bad" }, text);

const samples = [];
let chosen; // the ref whose packs and history are shown

// attempt runs a task, and shows its error until the same task next works.
async function attempt(task) {
  try {
    await task();
    if (attempt.failed === task) show("problem");
  } catch (error) {
    attempt.failed = task;
    show("problem", error.message);
    if (error.status === 401) askForToken();
  }
}

async function repeat(task, milliseconds) {
  while (sessionStorage.token) {
    if (!document.hidden) await attempt(task);
    await new Promise((wake) => setTimeout(wake, milliseconds));
  }
}

function link(repo, ref) {
  const button = element("button", {}, short(ref));
  button.onclick = () => {
    chosen = { repo, ref: ref.replace("refs/for/", HEADS) };
    attempt(showRef);
  };
  return button;
}

async function showActivity() {
  const now = await api("activity");
  if (samples.push(now) > CHART_POINTS) samples.shift();
  show("rates", ...chart(samples, { pushes: "pushes", fetches: "fetches", refused: "refused" }));
  show("waits", ...chart(samples, { p50: "push_p50", p99: "push_p99" }));
  // Most single seconds have no landing in them.
  const landings = samples.reduce((sum, sample) => sum + sample.landings, 0) / samples.length;
  show("queue", `${number(now.queued)} waiting, ${number(landings * 60)} landing a minute`);
  show("hot", table(["Ref", "Tries/s", "Moves/s"],
    now.hot_refs.map((hot) => [link(hot.repo, hot.ref), number(hot.attempts), number(hot.moves)]), "No one is pushing."));
  show("slowest", table(["Credential", "Id", "Longest wait, ms", "Request"],
    now.slowest.map((c) => [c.name, c.id, number(c.longest), c.request]), "No one is asking."));
  show("heaviest", table(["Credential", "Id", "Requests/s", "Work/s"],
    now.heaviest.map((c) => [c.name, c.id, number(c.requests), bytes(Math.round(c.work_bytes))]), "No one is asking."));
}

async function showStatus() {
  const status = await api("status");
  show("health", state(status.health, status.health === "healthy"));
  show("nodes", table(["Node", "Zone", "Roles", "State"],
    status.nodes.map((node) => [node.name, node.zone, node.roles, state(node.state, node.state === "ready")])));
  show("groups", table(["Group", "Leader", "Slots", "Size", "Health"], status.groups.map((group) => [
    group.name, group.leader ?? "", group.slots || "", bytes(group.bytes ?? 0), state(group.health, group.health === "healthy"),
  ])));
}

async function showRefs() {
  const [repo, typed] = [$("repo").value, $("search").value];
  const prefix = typed.startsWith("refs/") ? typed : HEADS + typed;
  const page = await api(`repos/${encodeURIComponent(repo)}/refs?limit=50&prefix=${encodeURIComponent(prefix)}`);
  if (repo !== $("repo").value || typed !== $("search").value) return; // a later search will answer
  show("refs", table(["Ref", "Tip"], page.refs.map((ref) => [link(repo, ref.ref), ref.id.slice(0, 8)]), "No ref matches."));
  if (page.next) $("refs").append(element("p", {}, "Type more to narrow the list."));
}

async function showUnlisted() {
  const repo = $("repo").value;
  const { unlisted = [] } = (await api(`repos/${encodeURIComponent(repo)}/policy`)).listing;
  if (repo !== $("repo").value) return;
  const named = unlisted.map(({ prefix, reason }) => `${short(prefix)}* (${reason ?? "by an administrator"})`);
  show("unlisted", named.length ? `Unlisted to fetches: ${named.join(", ")}` : "Fetches list every ref.");
}

const demands = {
  size: (rule) => `no file over ${bytes(rule.max_file_bytes)}`,
  secrets: () => "no secrets",
  paths: (rule) => `no change to ${rule.deny_paths.join(" ")}`,
  messages: (rule) => `messages match ${rule.message}`,
  signatures: () => "commits are signed by a listed key",
  service: (rule) => `ask ${rule.ask.url}`,
};

async function showRules(admin) {
  const repo = $("repo").value;
  const { rules } = await api(`repos/${encodeURIComponent(repo)}/rules`);
  const { violations } = admin && rules.length ? await api(`repos/${encodeURIComponent(repo)}/violations`) : { violations: [] };
  if (repo !== $("repo").value) return;
  show("rules", table(["Name", "Refs", "Except", "Rule"], rules.map((rule) => [
    rule.name, rule.refs?.map(short).join(" ") ?? "all", rule.except?.join(" ") ?? "", demands[rule.kind](rule) + (rule.log_only ? " (only logged)" : ""),
  ]), "There are none."));
  show("violations", table(["When", "Ref", "Who", "Outcome", "Why"], violations.map((v) => [
    new Date(v.time).toLocaleTimeString(), short(v.ref), v.credential, v.log_only ? "logged" : "refused", v.message,
  ]), "None is remembered."));
}

async function showRef() {
  const asked = chosen;
  const path = asked.ref.split("/").map(encodeURIComponent).join("/");
  const [line, log] = await Promise.all([
    api(`repos/${encodeURIComponent(asked.repo)}/line/${path}`).catch((error) => (error.status === 404 ? null : Promise.reject(error))),
    api(`repos/${encodeURIComponent(asked.repo)}/log/${path}?limit=50&partial=true`),
  ]);
  if (asked !== chosen) return;
  show("packs-title", `Packs of ${short(asked.ref)}`);
  show("packs", ...(line ? describe(line) : [element("p", {}, "This ref does not exist.")]));
  const id = (hex) => (/^0+$/.test(hex) ? "none" : hex.slice(0, 8));
  show("log", table(["When", "Move", "Who"], log.entries.map((entry) => [
    new Date(entry.time).toLocaleTimeString(), `${id(entry.old)} ${entry.forced ? "⇏" : "→"} ${id(entry.new)}`, entry.pusher,
  ]), "No moves are on record."),
  ...(log.lost_before ? [element("p", {}, `A part of the log was lost, so moves from before ${new Date(log.lost_before).toLocaleString()} may be missing.`)] : []));
}

function describe(line) {
  const size = line.packs.reduce((sum, pack) => sum + pack.bytes, 0);
  return [
    element("p", {}, `${number(line.packs.at(-1)?.last ?? 0)} positions in ${line.packs.length} packs, ${bytes(size)}`),
    ...line.bases.map((base) => element("p", {}, `on ${short(base.ref)} up to position ${number(base.position)}`)),
    ...(line.packs.length ? [levels(line.packs)] : []),
  ];
}

function askForToken() {
  delete sessionStorage.token;
  $("sign-in").hidden = false;
  document.querySelector("main").hidden = $("sign-out").hidden = true;
}

async function start() {
  const me = await api("whoami");
  const admin = me.access === "admin";
  $("sign-in").hidden = true;
  document.querySelector("main").hidden = $("sign-out").hidden = false;
  for (const section of document.querySelectorAll("section")) section.hidden = section.matches("#browse") !== isRepoPage;
  if (isRepoPage) return isLive ? repeat(showRepo, 5000) : showRepo();
  for (const section of document.querySelectorAll(".admin")) section.hidden = !admin;
  if (admin) {
    repeat(showActivity, 1000);
    repeat(showStatus, 5000);
  }
  const { repos } = await api("repos?stale=true"); // With no majority this fails, and the status is shown all the same.
  if (repos.length === 0) return;
  show("repos", ...repos.map(({ name }) => element("a", { href: `${root}/${name.includes("/") ? "" : "coppice/"}${name}` }, name)));
  show("repo", ...repos.map((repo) => element("option", {}, repo.name)));
  chosen = { repo: repos[0].name, ref: repos[0].trunk };
  $("repo").onchange = $("search").oninput = () => attempt(showRefs);
  attempt(showRefs);
  repeat(showRef, 2000);
  repeat(showUnlisted, 2000);
  repeat(() => showRules(admin), 5000);
}

$("sign-in").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.token = $("token").value.trim();
  $("token").value = "";
  attempt(start);
};
$("sign-out").onclick = () => {
  delete sessionStorage.token;
  location.reload();
};
if (sessionStorage.token) attempt(start);
else askForToken();
