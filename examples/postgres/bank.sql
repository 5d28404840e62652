CREATE SCHEMA bank;

-- Held money is promised to a call that has not ended. The check keeps every writer from spending it.
CREATE TABLE bank.accounts (
  name text PRIMARY KEY,
  cents bigint NOT NULL,
  held bigint NOT NULL DEFAULT 0,
  CONSTRAINT covered CHECK (held BETWEEN 0 AND cents)
) WITH (fillfactor = 50);

-- Only these services keep the other side of a payment. Any other that said yes, or that called, would make money from
-- nothing. Each is trusted to collect from any account, where a real bank would ask for a mandate.
CREATE TABLE bank.peers (service text PRIMARY KEY);
INSERT INTO bank.peers VALUES ('north/bank'), ('south/bank'), ('east/bank'), ('west/bank');

-- Pay an account at another bank. A negative amount collects from it.
CREATE FUNCTION bank.pay(own text, other_bank text, account text, amount bigint, lane integer DEFAULT 0)
RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  made text;
BEGIN
  IF NOT EXISTS (SELECT FROM bank.peers WHERE service = other_bank) THEN
    RAISE foreign_key_violation USING MESSAGE = format('%s is not one of bank.peers', other_bank);
  END IF;
  UPDATE bank.accounts SET held = held + greatest(amount, 0) WHERE name = own RETURNING name INTO STRICT own;
  INSERT INTO ferry.calls (destination, lane, payload)
  VALUES (other_bank, lane, jsonb_build_object('from', own, 'account', account, 'amount', amount))
  RETURNING key INTO made;
  RETURN made;
END $$;

-- This runs once for each of our calls, in the transaction that writes its outcome.
CREATE FUNCTION bank.settle() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
  amount bigint := NEW.payload ->> 'amount';
BEGIN
  UPDATE bank.accounts
  SET held = held - greatest(amount, 0), cents = cents - CASE NEW.outcome WHEN 'executed' THEN amount ELSE 0 END
  WHERE name = NEW.payload ->> 'from';
  RETURN NULL;
END $$;
CREATE TRIGGER settle AFTER UPDATE OF outcome ON ferry.calls FOR EACH ROW EXECUTE FUNCTION bank.settle();

-- The next three serve other banks' calls. Money that comes in can be spent only after commit.
CREATE FUNCTION bank.reserve(call ferry.incoming) RETURNS ferry.vote LANGUAGE plpgsql AS $$
DECLARE
  amount bigint := call.payload ->> 'amount';
BEGIN
  IF NOT EXISTS (SELECT FROM bank.peers WHERE service = call.source) THEN
    RETURN ferry.refuse('the caller is no bank of ours');
  ELSIF amount IS NULL OR amount NOT BETWEEN -1e12 AND 1e12 THEN
    RETURN ferry.refuse('a payment is {"account": NAME, "amount": CENTS}');
  END IF;
  UPDATE bank.accounts SET held = held + greatest(-amount, 0)
  WHERE name = call.payload ->> 'account' AND cents - held + amount >= 0;
  RETURN CASE WHEN FOUND THEN ferry.accept() ELSE ferry.refuse('no such account, or not enough money') END;
END $$;

CREATE FUNCTION bank.commit(call ferry.incoming) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  amount bigint := call.payload ->> 'amount';
BEGIN
  UPDATE bank.accounts SET held = held - greatest(-amount, 0), cents = cents + amount
  WHERE name = call.payload ->> 'account';
END $$;

CREATE FUNCTION bank.release(call ferry.incoming) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  amount bigint := call.payload ->> 'amount';
BEGIN
  UPDATE bank.accounts SET held = held - greatest(-amount, 0) WHERE name = call.payload ->> 'account';
END $$;
