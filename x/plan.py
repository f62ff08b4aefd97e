CASES = [(256,2,2,8),(256,4,1,8),(16,2,2,8),(256,2,2,32)]
def variants(*vs, cases=CASES):
    def go():
        print(cases)
        for v in vs:
            print(v, *(one(*c, **v) for c in cases), sep=' | ', flush=True)
    return go
def peers():
    for c in CASES + [(16,4,1,8),(256,4,1,32),(16,2,2,32)]:
        print(c, 'floor', floor(*c, min(8, c[3] // c[1])), *((one(*c, rt='gloo'), one(*c, rt='mpi')) if c[1] == 2 else ()), sep=' | ', flush=True)
S = dict(K_SNAP=512)
def last():
    for v in {}, S, dict(K_SNAP=512,COPIES=1):
        print(v, *(one(256,2,2,32,EACH=e,**v) for e in (3,12)), sep=' | ', flush=True)
    print(one(256,4,1,32), one(16,4,1,8), one(16,4,1,32), one(16,2,2,32), one(1024,2,2,32), sep=' | ')
    print(sh('/tmp/floor/target/release/floor roof 1'), sh('lscpu | grep -i "model\|thread"'))
TURNS = [variants({}, dict(K_RING=1), dict(K_HUGE=0), dict(K_BOUNCE=1)), peers,
 variants(S, dict(K_SNAP=512,COPIES=1), {}),
 variants(S|dict(K_PART=64), S|dict(K_PART=256), S|dict(K_WINDOW=1024)),
 variants(S|dict(K_LANES=2), S|dict(K_LANES=4), S), last]
