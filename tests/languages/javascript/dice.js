// For test_dice.py.
export default { fetch: () => new Response(`${Math.random()} ${Math.random()}`) };
