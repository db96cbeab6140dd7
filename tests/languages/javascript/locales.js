// Calls of Intl, which test_javascript.py makes in Node and in a guest.
const LOCALES = ["en-US", "en-CA", "en-GB", "en-IN", "de-AT", "fr-FR", "es-ES", "sv-SE", "ja-JP", "ar-EG", "th-TH"];
const ZONES = ["UTC", "America/New_York", "Europe/London", "Asia/Kolkata", "Australia/Lord_Howe", "Africa/Casablanca", "Pacific/Apia"];
const [DIGITS, WIDTHS, STYLES] = [["numeric", "2-digit"], ["narrow", "short", "long"], ["short", "medium", "long", "full"]];

const NEW_YEAR = new Date("2027-01-01T02:00:00Z");

// Each of these must be supported.
export const EVERYDAY = [
  () => LOCALES.map((locale) => ZONES.map((timeZone) => NEW_YEAR.toLocaleDateString(locale, { timeZone }))),
  () => LOCALES.map((locale) => [NEW_YEAR.toLocaleString(locale), NEW_YEAR.toLocaleTimeString(locale, { timeZone: ZONES[1], timeZoneName: "short" })]),
  () => LOCALES.map((locale) => NEW_YEAR.toLocaleString(locale, { dateStyle: "long", timeStyle: "short", timeZone: ZONES[3] })),
  () => LOCALES.map((locale) => ["USD", "JPY", "BHD"].map((currency) => (-1234567.505).toLocaleString(locale, { style: "currency", currency }))),
  () => [(1234.5678).toLocaleString(), (10n ** 21n).toLocaleString(), [1e3, null, NEW_YEAR].toLocaleString("fr-FR"), new Date(NaN).toLocaleString()],
  () => [Intl.DateTimeFormat().resolvedOptions(), [1e3, 2e3].map(Intl.NumberFormat("de").format), `${NEW_YEAR}`, NEW_YEAR.toLocaleString("default", { month: "long" })],
  () => ["Zoe", "émile", "adam", "Eve", "a10", "a9"].sort((left, right) => left.localeCompare(right)),
];

let state;
const below = (limit) => Math.floor(((state = (state * 48271) % 2147483647) / 2147483647) * limit);
const pick = (values) => values[below(values.length)];
const some = (percent, options) =>
  Object.fromEntries(Object.entries(options).filter(() => below(100) < percent).map(([name, values]) => [name, pick(values)]));

function numberCall() {
  const style = pick([{}, { style: "percent" }, ...["USD", "EUR", "JPY", "CHF", "KWD", "inr"].map((currency) => ({ style: "currency", currency }))]);
  const options = some(20, {
    currencyDisplay: ["symbol", "narrowSymbol", "code"], currencySign: ["accounting"], useGrouping: [false, true, "min2", "auto"],
    signDisplay: ["always", "never", "exceptZero", "negative"], minimumIntegerDigits: [2, 4, 7], trailingZeroDisplay: ["stripIfInteger"],
    minimumFractionDigits: [0, 1, 4], maximumFractionDigits: [0, 1, 2, 20], minimumSignificantDigits: [1, 3], maximumSignificantDigits: [1, 4],
    roundingMode: ["ceil", "floor", "expand", "trunc", "halfCeil", "halfFloor", "halfTrunc", "halfEven"],
  });
  const value = pick([
    below(20000) / 1000, -below(2000) / 8, below(20000), Number(`${below(1e9)}e${below(40) - 20}`), -below(1e9) / 100, BigInt(below(1e9)) ** 3n,
    `${below(1e9)}${below(1e9)}.${below(1000)}`, pick([0, -0, NaN, Infinity, -Infinity, 1.005, 999.9995, -0.0004, 0.5, null, "", "0x1f", " 1e3 "]),
  ]);
  return ["NumberFormat", { ...style, ...options }, pick(["format", "format", "formatToParts", "resolvedOptions"]), value];
}

function dateCall() {
  const date = { ...some(25, { weekday: WIDTHS }), ...some(5, { era: WIDTHS }), ...some(80, { year: DIGITS, month: [...DIGITS, ...WIDTHS], day: DIGITS }) };
  const time = { ...some(85, { hour: DIGITS, minute: DIGITS }), ...some(50, { second: DIGITS }),
    ...some(15, { fractionalSecondDigits: [3], timeZoneName: ["short", "long", "shortOffset", "longOffset"] }) };
  const fields = pick([{}, date, time, { ...date, ...time }, { ...date, ...time }, some(70, { dateStyle: STYLES, timeStyle: STYLES })]);
  const clock = some(25, { hour12: [true, false], hourCycle: ["h11", "h12", "h23", "h24"] });
  const when = pick([below(4.1e9) * 1000 + below(1000), Date.UTC(2027, 0, below(365), below(24), pick([0, 30])) - below(2)]);
  return ["DateTimeFormat", { ...fields, ...clock, timeZone: pick(ZONES) }, pick(["format", "formatToParts"]), when];
}

function sortingCall() {
  const alphabet = pick(["aAáÀäeEéèê", "ab01 9-_.", "åçčñőżęāăcoz", String.fromCharCode(...Array.from({ length: 95 }, (_, n) => n + 32))]);
  const word = () => Array.from({ length: below(4) }, () => pick(alphabet)).join("");
  return ["Collator", some(30, { sensitivity: ["base", "accent", "case"], numeric: [true] }), "compare", word(), word()];
}

export function callIntl(seed, count, intl = Intl, locales = LOCALES) {
  state = seed * 7919;
  return Array.from({ length: count }, () => {
    const [locale, [kind, options, method, ...values]] = [pick(locales), pick([numberCall, dateCall, dateCall, sortingCall])()];
    const call = `${kind}(${locale}, ${JSON.stringify(options)}).${method}(${values})`;
    try {
      return { call, result: new intl[kind](locale, options)[method](...values) };
    } catch (error) {
      return { call, result: error.name, isUnsupported: error.message.includes("not supported") };
    }
  });
}
