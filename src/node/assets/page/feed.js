// What differs from one status to the next, in words.
import { byId, counted, html } from "./dom.js";

const MOST_ENTRIES = 100;

const nodesOf = ({ hosts, gateways, controllers }) => [...hosts, ...gateways, ...controllers];
const indexed = (items) => new Map(items.map((item) => [item.id, item]));
const seatsOf = ({ replicas }) => replicas.filter(({ learner }) => !learner).map(({ host }) => host);

function* guestChanges(was, guest) {
  const { name, state, reason } = guest;
  if (state !== was.state) yield [state, `${name} is ${state}${reason && `: ${reason}`}`];
  if (guest.gateway !== was.gateway) yield ["up", `${name} moved to gateway ${guest.gateway}`];
  if (guest.divergences > was.divergences) yield ["bad", `${name} diverged on ${guest.last_diverged}`];
  for (const { host, state } of guest.replicas) {
    const before = was.replicas.find((replica) => replica.host === host);
    if (state === "slow" && before?.state !== "slow") yield ["slow", `${host} is slow for ${name}`];
  }
  const left = seatsOf(was).filter((host) => !seatsOf(guest).includes(host));
  const came = seatsOf(guest).filter((host) => !seatsOf(was).includes(host));
  if (left.length && came.length) yield ["up", `${name}: ${came.join(", ")} replaced ${left.join(", ")}`];
}

function* changes(before, now) {
  const nodes = indexed(nodesOf(before));
  for (const { id, state } of nodesOf(now)) {
    if (state !== nodes.get(id)?.state) yield [state, `${id} is ${state}`];
  }
  const guests = indexed(before.guests);
  const kept = now.guests.filter(({ id }) => guests.has(id));
  for (const guest of kept) yield* guestChanges(guests.get(guest.id), guest);

  // These are counted, not named: at full churn they would bury everything else.
  const [started, stopped] = [now, before].map(({ guests }) => guests.length - kept.length);
  if (started) yield ["good", `${counted(started, "guest")} started`];
  if (stopped) yield ["gone", `${counted(stopped, "guest")} stopped`];
}

export function showChanges(before, now) {
  const feed = byId("feed");
  const time = new Date().toLocaleTimeString("en-GB");
  for (const [tone, words] of [...changes(before, now)].slice(0, MOST_ENTRIES)) {
    feed.prepend(html("li", { class: tone }, html("time", {}, time), words));
  }
  while (feed.children.length > MOST_ENTRIES) feed.lastChild.remove();
}
