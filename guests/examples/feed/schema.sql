-- A copy of one guest's store, kept by its feed. See docs/feed.md.

-- Always the whole store, as of feed.commit.
create table if not exists store (key bytea primary key, value bytea not null);

-- Changes that wait for a batch which makes the copy whole. A null value deletes its key.
create table if not exists incoming (
  batch bigint, place bigint, key bytea, value bytea, appends boolean);

-- Its one row says where the feed has come to. To follow another guest, delete that.
create table if not exists feed (
  is_only_row boolean primary key default true check (is_only_row),
  guest text,
  born bigint,
  id text,             -- Of the last batch.
  began text,          -- Why the last copy began: start, gap, restore or fork.
  is_copying boolean,  -- The incoming changes will replace the store.
  commit bigint);

create or replace function changes_of(body jsonb) returns setof incoming language sql as $$
  select (body->'batch')::bigint, place, decode(change->>'key', 'base64'),
         decode(change->>'value', 'base64'), change ? 'append'
  from jsonb_path_query(body, 'strict $.commits[*].changes[*]') with ordinality as _(change, place)
$$;

-- Returns the status to answer with.
create or replace function take_batch(body jsonb) returns integer language plpgsql as $$
declare
  last feed;
  begins text = body->>'begins';
begin
  insert into feed default values on conflict do nothing;
  select * into last from feed for update;

  if last.guest <> body->>'guest' or (body->'born')::bigint < last.born then
    return 403;  -- Another guest, or one that a restore has replaced.
  elsif body->>'id' = last.id then
    return 200;  -- A repeat.
  elsif begins is null and body->>'previous' is distinct from last.id then
    return 205;  -- One of us has gone back, so we ask for a new copy.
  end if;

  update feed set id = body->>'id';
  if begins is not null then
    delete from incoming;
    update feed set guest = body->>'guest', born = (body->'born')::bigint, began = begins, is_copying = true;
  elsif not (body->'whole')::boolean then
    insert into incoming select * from changes_of(body);
  else
    if last.is_copying then delete from store; end if;
    with waiting as (delete from incoming returning *),
    changes as (
      select *, count(*) filter (where not appends) over (partition by key order by batch, place) as version
      from (select * from waiting union all select * from changes_of(body)) as _),
    latest as (
      select distinct on (key) key, string_agg(value, '' order by batch, place) as value
      from changes group by key, version order by key, version desc),
    deleted as (
      delete from store where key = any (array(select key from latest where value is null)))
    insert into store select * from latest where value is not null
      on conflict (key) do update set value = excluded.value;
    update feed set is_copying = false, commit = (body->'commit')::bigint;
  end if;
  return 200;
end $$;
