"""PostgreSQL with quorum commit: a transfer returns once it is synced here and on either standby."""

import functools
import os
import pathlib
import shutil
import subprocess

import asyncpg  # pylint: disable=import-error

from load import ACCOUNTS, BALANCE, CONNECTIONS, wait_until

SCHEMA = f"""
create table accounts (id integer primary key, balance bigint not null) with (fillfactor = 20);
insert into accounts select id, {BALANCE} from generate_series(0, {ACCOUNTS - 1}) as id;
create table replies (key uuid primary key, reply text not null);

create function transfer(wanted uuid, body jsonb) returns text language plpgsql as $$
declare
  payer integer = body->'from';
  payee integer = body->'to';
  amount bigint = body->'amount';
  -- What the lower account gains. It is always locked first, so that transfers cannot deadlock.
  gain bigint = case when payer < payee then -amount else amount end;
  low bigint;
  high bigint;
  answer text;
begin
  select reply into answer from replies where key = wanted;
  if found then return answer; end if;
  update accounts set balance = balance + gain where id = least(payer, payee)
    returning balance into low;
  update accounts set balance = balance - gain where id = greatest(payer, payee)
    returning balance into high;
  answer = format('{{"balances":[%s,%s]}}', low, high);
  insert into replies values (wanted, answer);
  return answer;
end $$;
"""


class Postgres:
    def __init__(self, servers):
        self.ports = servers.ports
        programs = max(pathlib.Path("/usr/lib/postgresql").glob("*/bin"))
        # It refuses to run as root.
        user = {"user": "postgres"} if os.geteuid() == 0 else {}
        if user:
            shutil.chown(servers.folder, **user)
        primary = ["--host=127.0.0.1", f"--port={self.ports[0]}", "--username=postgres"]

        def run(program, *arguments, check=True):
            return subprocess.run([programs / program, *arguments], cwd=servers.folder, check=check,
                                  stdout=subprocess.PIPE, text=True, **user)

        def start(copy):
            servers.start(programs / "postgres", "-D", copy, "-p", self.ports[copy], "-k", "",
                          "-h", "127.0.0.1", "-N", CONNECTIONS + 20, "-c", "shared_buffers=512MB",
                          "-c", "synchronous_standby_names=ANY 1 (*)", **user)

        run("initdb", "--auth=trust", "--username=postgres", "--no-sync", "0")
        start(0)
        wait_until("PostgreSQL is ready",
                   lambda: run("pg_isready", *primary, check=False).returncode == 0)
        for copy in (1, 2):
            run("pg_basebackup", *primary, "--checkpoint=fast", "--write-recovery-conf", f"-D{copy}")
            start(copy)
        in_quorum = "select count(*) from pg_stat_replication where sync_state = 'quorum'"
        wait_until("both standbys count", lambda: run("psql", *primary, "-Atc", in_quorum).stdout == "2\n")
        run("psql", *primary, "--command", SCHEMA)

    async def connect(self):
        connection = await asyncpg.connect(host="127.0.0.1", port=self.ports[0], user="postgres")
        return functools.partial(connection.fetchval, "select transfer($1, $2)")

    async def audit(self):
        connection = await asyncpg.connect(host="127.0.0.1", port=self.ports[2], user="postgres")
        totals = await connection.fetchrow(
            "select (select sum(balance) from accounts), (select count(*) from replies)")
        await connection.close()
        return tuple(totals)
