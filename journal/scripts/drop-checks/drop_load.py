"""Purchases and trades under faults. Each write increments seq on its rows; the checker compares results, statuses, feed, restores and rows."""
import uuid,functools
from harness import *
E=os.environ.get
FAULTS=E("FAULTS","kill,pause").split(","); SECONDS=int(E("SECONDS_","60")); NODES=int(E("NODES","6")); PLAYERS=int(E("PLAYERS","400")); CLIENTS=int(E("CLIENTS","120"))
DROPS=int(E("DROPS","2")); RF=int(E("RF","3")); PAD=int(E("PAD","0")); THINK=float(E("THINK","0.1"))
HEAD="BEGIN TRANSACTION USING REQUEST_ID :id LET a=(SELECT v,seq,op FROM ks.acc WHERE k=:a); LET b=(SELECT v,seq,op FROM ks.acc WHERE k=:b); SELECT a.seq,a.op,b.seq,b.op; IF a.v>=:n THEN UPDATE ks.acc SET v-=:n, seq+=1, op=:op WHERE k=:a; UPDATE ks.acc SET v+=:n, seq+=1, op=:op WHERE k=:b; "
TAIL=" END IF COMMIT TRANSACTION"
KINDS={"plain":"","ledger":"INSERT INTO ks.ledger (k,seq,op) VALUES (:b,b.seq+1,:op);","item":"INSERT INTO ks.items (k,op,serial) VALUES (:b,:op,:serial);","ttl":"UPDATE ks.lease USING TTL 2 SET op=:op WHERE k=:b;","pad":"UPDATE ks.acc SET pad=:pad WHERE k=:b;"}
def log(*a): print(time.strftime("%T"),*a)
async def scenario(c):
    c.start_nodes(NODES,*E("OPTIONS","").split(),range_count=int(E("RANGES","32")),loop_count=int(E("LOOPS","1")),heap_size="400m",replication_factor=RF)
    run=lambda *a,**k: asyncio.to_thread(c.run_command,*a,check=False,**k)
    live=list(range(1,NODES+1)); conns={n:Connection(c.get_host(n),6) for n in range(1,16)}
    async def rondo(*a):
        r=await asyncio.to_thread(subprocess.run,[c.program,*map(str,a)],capture_output=True,text=True,timeout=150); return r
    async def admin(*a):
        r=await rondo("admin",*a,"--host",c.get_host(live[0])); log("admin",a[:2],r.returncode,(r.stdout+r.stderr)[-300:].strip()); return r
    location="file://"+c.directory+"/archive"; q=conns[1].execute_with_retries
    await q("CREATE KEYSPACE IF NOT EXISTS ks WITH replication={'class':'SimpleStrategy','replication_factor':%d}"%RF)
    await admin("archive","start","--location",location)
    for t in ["TABLE IF NOT EXISTS ks.acc (k bigint PRIMARY KEY,v bigint,seq bigint,op bigint,pad blob) WITH cdc=true","TABLE IF NOT EXISTS ks.ledger (k bigint,seq bigint,op bigint,PRIMARY KEY(k,seq))","TABLE IF NOT EXISTS ks.items (k bigint,op bigint,serial bigint,PRIMARY KEY(k,op))","TABLE IF NOT EXISTS ks.lease (k bigint PRIMARY KEY,op bigint)","UNIQUE INDEX IF NOT EXISTS u ON ks.items (serial)"]: await q("CREATE "+t)
    for f in range(0,PLAYERS,50): await asyncio.gather(*[q(f"INSERT INTO ks.acc (k,v,seq,op) VALUES ({k},1000000,0,0) IF NOT EXISTS") for k in range(f,f+50)])
    if E("RTT"): await run("delay","--rtt-ms",E("RTT"))
    ops=[None]; reads=[]; stats=collections.Counter(); bad=collections.defaultdict(list); running=True; loss_times=[]; now=time.monotonic
    pick=lambda: conns[random.choice(live)]
    async def query_status(o,k):
        try: s=(await pick().execute_prepared("SELECT transaction_status(:id) FROM ks.acc WHERE k=:k",{"id":o["id"],"k":k}))[0][0]
        except CqlError as e:
            if e.code!=INVALID: return None
            s="ERR "+str(e)[-22:]
        o["status"].append((k,s,round(now(),2))); return s
    async def send(o):
        o["sent"].append(round(now(),2))
        try:
            r=(await pick().execute_prepared(HEAD+KINDS[o["kind"]]+TAIL,dict(o,pad=b"x"*o["padding"])))[0]; o["results"].append(r); o.setdefault("end",now()); stats["ok"]+=1; return True
        except CqlError as e:
            stats[e.name]+=1; o["errors"].append(e.name if e.code not in (0,INVALID) else str(e)); o["maybe"]|=e.code in UNKNOWN_OUTCOME_CODES
            if e.code in (0,INVALID): stats["aborted" if "ABORTED" in str(e) else "unique" if "violates the unique" in str(e) else "unknown" if "outcome is unknown" in str(e) else str(e)[:22]]+=1; return True
    async def client(i):
        while running:
            await asyncio.sleep(random.random()*THINK*2); x=random.random(); b=random.randrange(DROPS,PLAYERS)
            if x<.12:
                k=random.choice([b,b,0]); t=now()
                try: reads.append((k,t,(await pick().execute_prepared("SELECT seq,op FROM ks.acc WHERE k=:k",{"k":k}))[0],now()))
                except CqlError as e: stats["read"+e.name]+=1
                continue
            a=(0 if random.random()<.75 else random.randrange(DROPS)) if x<.8 else random.randrange(DROPS,PLAYERS)
            if x<.125: b=1
            if a==b: continue
            o=dict(op=len(ops),id=create_request_id(),a=a,b=b,n=random.choice([1,2,3,4,5,6,7,10**9]),kind=random.choice(["plain","plain","ledger","item","ttl"]),start=now(),results=[],errors=[],status=[],sent=[],maybe=False,padding=0)
            if PAD and random.random()<.03: o.update(kind="pad",padding=random.choice([10,5000,PAD]))
            o["serial"]=o["op"]//(8 if random.random()<.3 else 1); ops.append(o); y=random.random()
            async def delayed(co): await asyncio.sleep(random.random()*.05); await co
            if y<.05: await asyncio.gather(send(o),delayed(send(o))); continue
            if y<.1: await asyncio.gather(send(o),delayed(query_status(o,random.choice([a,b])))); continue
            for _ in range(3):
                if await send(o): break
                if random.random()<.3: await query_status(o,random.choice([a,b])); break
                await asyncio.sleep(.1)
    get_json=functools.cache(lambda h,p: json.loads(send_http(h,p)))
    def find_replicas(token):
        ids={get_json(c.get_host(n),"/health")["node_id"]:n for n in live}
        return next([ids[i] for i in r["replicas"] if i in ids] for r in get_json(c.get_host(live[0]),"/admin/ring")["runs"] if r["first_token"]<=token<=r["last_token"])
    token=(await q("SELECT token(k) FROM ks.acc WHERE k=0"))[0][0]; hot=find_replicas(token); log("hot",hot,c.directory)
    replicas={k:find_replicas(t) for k,t in await q("SELECT k,token(k) FROM ks.acc")} if "loss" in FAULTS[0] else {}
    tasks=[asyncio.create_task(client(i)) for i in range(CLIENTS)]; events=collections.Counter()
    def sample():
        for n in live:
            try:
                for k,v in read_metrics(c.get_host(n)).items():
                    if any(w in k for w in ("omit","outcome_proposed","adopt","part_query","lost_front","scrub_diff","diverg","mismatch")): events[k]+=v
            except Exception: pass
    async def ticker():
        while running: await asyncio.sleep(10); log(dict(stats)); stats.clear()
    tasks.append(asyncio.create_task(ticker())); await asyncio.sleep(8); deadline=now()+SECONDS; times=[]; backups=[]; background=[]; next_number=NODES+1
    while now()<deadline:
        f=random.choice(FAULTS); n=random.choice([x for x in hot if x in live] or live) if random.random()<.65 else random.choice(live); log("fault",f,n); times.append(time.time())
        if f in("kill","kill2","killall"):
            ns=[n] if f=="kill" else list({n,random.choice(live)}) if f=="kill2" else live
            for x in ns: c.send_signal(x,9)
            await asyncio.sleep(random.random()*3); await asyncio.gather(*[run("restart","--node",x) for x in ns]) if f!="killall" else await run("restart","--all")
        elif f in("pause","pause2"):
            ns={n} if f=="pause" else {n,random.choice(live)}
            for x in ns: c.send_signal(x,signal.SIGSTOP)
            await asyncio.sleep(random.choice([.3,.7,2,5]))
            for x in ns: c.send_signal(x,signal.SIGCONT)
        elif f=="cut": log((await run("partition","--node",n))[-100:].strip()); await asyncio.sleep(random.random()*3); await run("heal")
        elif f in("oneway","link","drop","disk"):
            log((await run(*{"oneway":["partition","--one-way","--node",n],"link":["disconnect","--nodes",f"{n},{random.choice([x for x in live if x!=n])}"],"drop":["loss","--percent",5],"disk":["disk-delay","--node",n,"--ms",random.choice([100,3000])]}[f]))[-100:].strip()); await asyncio.sleep(2+random.random()*3); await run("heal")
        elif f=="wipe" and next_number: 
            await run("wipe","--node",n); log((await run("restart","--node",n))[-100:].strip()); FAULTS.remove("wipe")
        elif f=="skew": log((await run("skew","--node",n,"--ms",random.choice([300,-300,0,5000,-5000])))[-100:].strip())
        elif f=="join" and next_number<=NODES+2:
            log((await run("add"))[-100:].strip()); live.append(next_number); next_number+=1
        elif f=="leave" and len(live)>=NODES and n!=1:
            node_id=json.loads(send_http(c.get_host(n),"/health"))["node_id"]
            if (await admin("decommission","--node",node_id)).returncode==0: live.remove(n)
        elif f=="backup" and len(backups)<2:
            d=f"{c.directory}/backup{len(backups)}"; backups.append((d,now(),asyncio.create_task(admin("backup","--directory",d))))
        elif f=="alter": 
            try: await pick().execute_query(f"ALTER TABLE ks.acc ADD c{len(times)} int")
            except CqlError as e: log(e)
        elif f in("loss","lossother"):
            ns=random.sample(hot,2) if f=="loss" else random.choice([r for r in replicas.values() if len(set(r)-set(hot))>=2]) ; ns=ns if f=="loss" else [x for x in ns if x not in hot][:2]
            ids=[json.loads(send_http(c.get_host(x),"/health"))["node_id"] for x in ns]; loss_times.append(now()); log("lose",ns,round(now(),2))
            for x in ns: c.send_signal(x,9); live.remove(x)
            await asyncio.sleep(16); t1=now()
            outage=collections.Counter((o["a"]==0,bool(o["results"]),(o["errors"] or [""])[0][:12]) for o in ops[1:] if t1-12<o["start"]<t1-3 and o["kind"]!="item" and all(len(set(replicas[k])-set(ns))*2>RF for k in (o["a"],o["b"]))); log("outage (hot, answered, error)",dict(outage))
            for _ in range(5):
                if (await admin("recover-range","--lost-nodes",",".join(map(str,ids)),"--accept-data-loss")).returncode==0: break
                await asyncio.sleep(2)
            log("recovered",round(now(),2)); await asyncio.sleep(12); break
        await asyncio.sleep(random.random()*3+.5)
    await asyncio.sleep(4); running=False; await asyncio.gather(*tasks); sample(); log(dict(events))
    for n in live:
        if not c.find_pid(n): bad["node exited"].append((n,c.read_log(n)[-25:]))
    for n in range(1,next_number):
        for line in c.read_log(n):
            if ("ERROR" in line and not (loss_times and "has a gap" in line)) or "Exception" in line or "AssertionError" in line: bad["log"].append((n,line[:300]))
    q=conns[live[0]].execute_with_retries; limit=asyncio.Semaphore(60)
    async def settle(o):
        async with limit:
            for k in random.sample([o["a"],o["b"]],2):
                for _ in range(8):
                    if await query_status(o,k): break
                else: bad["no status"].append(o)
    await asyncio.wait_for(asyncio.gather(*[settle(o) for o in ops[1:] if o["maybe"] or o["status"] or random.random()<.05 or (loss_times and abs(o["start"]-loss_times[0])<2)]),90)
    final={r[0]:r[1:] for r in await q("SELECT k,v,seq,op FROM ks.acc")}; ledger=await q("SELECT k,seq,op FROM ks.ledger"); items=await q("SELECT k,op,serial FROM ks.items")
    if loss_times:
        seen={}
        for o in ops[1:]:
            for k in (o["a"],o["b"]):
                ss={s for kk,s,_ in o["status"] if kk==k}
                if len(ss)>1: bad["status changed"].append(o)
            ss={s for _,s,_ in o["status"]}; stats[str(sorted(ss))+str(bool(o["results"]))]+=1
            if "ABORTED" in ss and (o["results"] or "APPLIED" in ss): bad["aborted and applied"].append(o)
        log(dict(stats))
        if (await admin("backup","--directory",c.directory+"/after")).returncode: bad["backup after loss"].append(1)
        log((await rondo("admin","archive","status","--host",c.get_host(live[0]))).stdout,(await rondo("admin","status","--host",c.get_host(live[0]))).stdout)
        for k,(v,seq,_) in final.items():
            expected=[o for o in ops[1:] if k in(o["a"],o["b"]) and (lambda ss: ss[-1]=="APPLIED" if ss else o["results"] and o["results"][0][0])([s for kk,s,_ in o["status"] if kk==k])]
            if len(expected)!=seq: bad["count differs"].append((k,seq,len(expected)))
    else:
        await asyncio.sleep(7); r=await rondo("changes","--location",location,"--table","ks.acc")
        if r.returncode: bad["feed failed"].append(r.stderr[-500:])
        chain=collections.defaultdict(list); state={}; applied=collections.defaultdict(dict); previous=None; closed=set()
        for line in r.stdout.splitlines():
            e=json.loads(line)
            if e["operation"]!="upsert": continue
            k=e["key"]["k"]; after=[e["after"][x] for x in("v","seq","op")]; before=e["before"] and [e["before"][x] for x in("v","seq","op")]
            if before!=state.get(k) or after[1]!=len(chain[k]): bad["feed chain"].append((k,before,state.get(k),after))
            state[k]=after; chain[k].append(after[2])
            if after[2]:
                if k in applied[after[2]]: bad["twice"].append(ops[after[2]])
                applied[after[2]][k]=after[1]
                if e["event_count"]!=2 or e["last"]!=(len(applied[after[2]])==2) or (e["last"] and previous!=(after[2],e["transaction"])) or e["request_id"]!=str(uuid.UUID(bytes=ops[after[2]]["id"])): bad["feed fields"].append(line[:400])
            previous=(after[2],e["transaction"])
        if state!=final: bad["feed differs from rows"].append([(k,state.get(k),final[k]) for k in final if state.get(k)!=final[k]][:5])
        if sum(v[0] for v in final.values())!=PLAYERS*10**6: bad["sum"].append(1)
        intervals=collections.defaultdict(list)
        for o in ops[1:]:
            p=applied.get(o["op"]); ss={s for _,s,_ in o["status"]}
            if p and len(p)!=2: bad["half"].append(o)
            if len(ss)>1 or (ss and ("APPLIED" in ss)!=bool(p)) or ("ABORTED" in ss and o["results"]): bad["status"].append((o,p))
            if p and not o["results"] and not o["maybe"]: bad["refused but applied"].append(o)
            if p and any(x.startswith("Invalid") for x in o["errors"]): bad["invalid but applied"].append(o)
            for r in o["results"]:
                if r!=o["results"][0] or bool(r[0])!=bool(p): bad["result"].append((o,p))
                for k,s,op in((o["a"],r[1],r[2]),(o["b"],r[3],r[4])):
                    if chain[k][s:s+1]!=[op] or (p and p.get(k)!=s+1): bad["result chain"].append((o,p))
                    intervals[k].append((o["start"],o["end"],s,s+bool(p)))
        for k,t,(s,op),end in reads:
            if chain[k][s:s+1]!=[op]: bad["read"].append((k,s,op))
            intervals[k].append((t,end,s,s))
        for k,l in intervals.items():
            high=0
            for t,is_end,s in sorted([(x[0],0,x[2]) for x in l]+[(x[1],1,x[3]) for x in l]):
                if is_end: high=max(high,s)
                elif s<high: bad["stale"].append((k,t,s,high))
        if {tuple(x) for x in ledger}!={(ops[i]["b"],p.get(ops[i]["b"]),i) for i,p in applied.items() if ops[i]["kind"]=="ledger"}: bad["ledger"].append(len(ledger))
        if {x[1] for x in items}!={i for i in applied if ops[i]["kind"]=="item"} or len({x[2] for x in items})!=len(items): bad["items"].append(len(items))
        for k,op,serial in random.sample(items,min(150,len(items))):
            if await q(f"SELECT op FROM ks.items WHERE serial={serial}")!=[[op]]: bad["index"].append(serial)
        if await q("SELECT k FROM ks.lease"): bad["lease"].append(1)
        def check_snapshot(name,rows,start=0):
            seqs={k:s for k,s,op in rows}; log(name,len(rows),sum(seqs.values()))
            if len(rows)!=PLAYERS or any(chain[k][s]!=op for k,s,op in rows): bad[name].append("rows"); return
            for i,p in applied.items():
                has={seqs[k]>=s for k,s in p.items()}
                if len(has)>1 or (ops[i].get("end",1e18)<start and has!={True}): bad[name].append((ops[i],p))
        for i,t in enumerate(random.sample(times,min(1,len(times)))):
            if (await admin("restore","--location",location,"--time",time.strftime("%Y-%m-%dT%H:%M:%S",time.gmtime(t))+".%06dZ"%(t%1*1e6),"--table","ks.acc","--into",f"ks.r{i}")).returncode: bad["restore failed"].append(t)
            else: check_snapshot("restore",await q(f"SELECT k,seq,op FROM ks.r{i}"))
        if backups: await asyncio.gather(*[b[2] for b in backups]); await run("kill","--all")
        for d,start,task in backups:
            if (await task).returncode: continue
            target=Cluster(sys.argv[1],c.get_host(30))
            try:
                target.start_nodes(1,replication_factor=1,range_count=8); r=await rondo("admin","restore","--host",target.get_host(1),"--directory",d)
                if r.returncode: bad["backup restore failed"].append(r.stderr[-400:])
                else: check_snapshot("backup",await Connection(target.get_host(1)).execute_with_retries("SELECT k,seq,op FROM ks.acc"),start)
            finally: target.destroy()
        log("applied",len(applied))
    log("operations",len(ops),"VIOLATIONS",{k:len(v) for k,v in bad.items()})
    for k,v in bad.items():
        for x in v[:5]: print(k,str(x)[:2500])
    if bad: os.system(f"cd {c.directory}; tar czf ../logs-{os.getpid()}.tgz node*/node.log")
    return bool(bad)
run_scenario(scenario)
