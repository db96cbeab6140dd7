-- What ledger.c owes each merchant. The copy is as of one commit, so `adds_up` is true even amid payments.
with payments as (
  select convert_from(value, 'UTF8')::jsonb as payment
  from store where key >= 'payment/' and key < 'payment0'),
totals as (
  select payment->>'merchant' as merchant, count(*) as payments, sum((payment->'cents')::bigint) as cents
  from payments group by 1),
balances as (
  select substr(convert_from(key, 'UTF8'), length('balance/') + 1) as merchant,
         convert_from(value, 'UTF8')::bigint as balance
  from store where key >= 'balance/' and key < 'balance0')
select merchant, coalesce(payments, 0) as payments, coalesce(cents, 0) as cents,
       balance is not distinct from coalesce(cents, 0) as adds_up
from totals full join balances using (merchant) order by merchant;
