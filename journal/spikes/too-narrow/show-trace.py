"""show-trace.py FILE: prints the counts that a referee with referee-trace.patch writes to the file named by TRACE."""
import sys
rows=[(l.split()[0],{k:int(v) for k,v in (x.split('=') for x in l.split()[1:])}) for l in open(sys.argv[1])]
print('t    ok/s  far    w |  za   zb   zc| late fail| near TRY tmo conn|far TRY tmo conn full| lines kB/s udp/tcp/drop: ab ac ba bc ca cb')
for t,r in rows:
    g=lambda k:2*r.get(k,0)
    if not 2<=float(t)<=float(sys.argv[2] if len(sys.argv)>2 else 16): continue
    print(f"{t:>4} {g('ok.near')+g('ok.far'):5} {g('ok.far'):4} {g('ok.w'):4}|{g('ok.za'):4} {g('ok.zb'):4} {g('ok.zc'):4}|{g('late'):5} {g('fail'):4}|",*[f"{g('e.'+w+'.'+e):4}" for w in('near','far') for e in('TRYA','time','cann')],f"{g('e.near.refe')+g('e.far.refe'):4}|",*['/'.join(str(g(f'l.{l}.{p}')//1000) for p in 'utd').ljust(12) for l in('ab','ac','ba','bc','ca','cb')])
