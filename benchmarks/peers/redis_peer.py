"""Redis with every write synced to its log, and each transfer waiting for one of two replicas."""

import contextlib

import redis.asyncio  # pylint: disable=import-error

from load import ACCOUNTS, BALANCE, wait_until

TRANSFER = """
local reply = redis.call('GET', KEYS[1])
if not reply then
  local body = cjson.decode(ARGV[1])
  reply = cjson.encode({from_balance = redis.call('HINCRBY', KEYS[2], body.from, -body.amount),
                        to_balance = redis.call('HINCRBY', KEYS[2], body.to, body.amount)})
  redis.call('SET', KEYS[1], reply)
end
return reply
"""


class Redis:
    def __init__(self, servers):
        self.ports = servers.ports
        for copy, port in enumerate(self.ports):
            (servers.folder / str(copy)).mkdir()
            leader = ["--replicaof", "127.0.0.1", self.ports[0]] if copy else []
            servers.start("redis-server", "--bind", "127.0.0.1", "--port", port, "--dir", copy,
                          "--save", "", "--appendonly", "yes", "--appendfsync", "always",
                          "--repl-diskless-sync-delay", 0, *leader)
        primary = redis.Redis("127.0.0.1", self.ports[0])

        def has_replicas():
            with contextlib.suppress(redis.ConnectionError):
                primary.hset("balances", mapping=dict.fromkeys(range(ACCOUNTS), BALANCE))
                return primary.wait(2, 100) == 2
            return False

        wait_until("both replicas follow", has_replicas)
        self.script = primary.script_load(TRANSFER)

    async def connect(self):
        connection = redis.asyncio.Connection(host="127.0.0.1", port=self.ports[0])
        await connection.connect()

        async def transfer(key, body):
            await connection.send_packed_command(connection.pack_commands(
                [("EVALSHA", self.script, 2, key, "balances", body), ("WAIT", 1, 0)]))
            reply = await connection.read_response()
            await connection.read_response()
            return reply
        return transfer

    async def audit(self):
        async with redis.asyncio.Redis(host="127.0.0.1", port=self.ports[2]) as replica:
            return sum(map(int, await replica.hvals("balances"))), await replica.dbsize() - 1
