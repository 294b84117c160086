# Clusters and clients for the scripts beside this file. HOLDFAST names the program, with holdfast-lab beside it.
import socket,subprocess,os,time,hashlib,tempfile,shutil,uuid,random,atexit,threading,json
BIN=os.path.abspath(os.environ.get('HOLDFAST','bin/holdfast'))
class Err(str): pass
class Conn:
    def __init__(s,port,user='default',pw='pw'):
        s.s=socket.create_connection(('127.0.0.1',port),10); s.f=s.s.makefile('rb'); assert s('AUTH',user,pw)=='OK'
    def send(s,*a):
        a=[x if isinstance(x,bytes) else str(x).encode() for x in a]
        s.s.sendall(b'*%d\r\n'%len(a)+b''.join(b'$%d\r\n%s\r\n'%(len(x),x) for x in a))
    def read(s):
        l=s.f.readline()
        if not l: raise EOFError
        k,r=l[:1],l[1:-2].decode('latin1')
        if k==b'+': return r
        if k==b'-': return Err('-'+r)
        if k==b':': return int(r)
        if int(r)<0: return None
        if k==b'$': return s.f.read(int(r)+2)[:-2].decode('latin1')
        return [s.read() for _ in range(int(r))]
    def __call__(s,*a): s.send(*a); return s.read()
def rid():
    h='%012x'%int(time.time()*1000)+'7'+os.urandom(2).hex()[:3]+'8'+os.urandom(8).hex()[:15]
    return str(uuid.UUID(h))
def user(name,extra): return '[[user]]\nname="%s"\npasswords=["sha256:%s"]\n%s\n'%(name,hashlib.sha256(b'pw').hexdigest(),extra)
class Cluster:
    def __init__(s,n=1,groups=2,replicas=1,settings='',users=None,base=21000,flags=(),first=('init',),zones=3,serve=None):
        s.d=tempfile.mkdtemp(); s.n=n; s.base=base; s.p={}; s.flags=list(flags); s.serve=serve or [BIN,'serve']; s.others=[]; atexit.register(s.close)
        open(s.d+'/c.toml','w').write('groups=%d\nreplicas=%d\n%s\n'%(groups,replicas,settings)+''.join('[[node]]\nname="n%d"\nzone="z%d"\npeer="127.0.0.1:%d"\nclient="127.0.0.1:%d"\nhttp="127.0.0.1:%d"\n'%(i,i%zones,base+100+i,base+i,base+200+i) for i in range(n)))
        open(s.d+'/pw','w').write('pw')
        s.env=dict(os.environ,HOLDFAST_CLUSTER=s.d+'/c.toml',HOLDFAST_PASSWORD_FILE=s.d+'/pw',AWS_EC2_METADATA_DISABLED='true',GOMAXPROCS='2')
        if users: s.users(users); s.flags+=['--users-file',s.d+'/users']
        s.run('keygen','--out',s.d+'/key')
        for i in range(n): r=s.run(*first,*s.id(i)); assert r[0]==0,r
        for i in range(n): s.start(i)
        s.ready()
    def users(s,t): open(s.d+'/u2','w').write(t); os.chmod(s.d+'/u2',0o600); os.rename(s.d+'/u2',s.d+'/users')
    def id(s,i): os.makedirs(f'{s.d}/seal{i}',exist_ok=True); return ['--cluster',s.d+'/c.toml','--name',f'n{i}','--data',f'{s.d}/n{i}','--seal-dir',f'{s.d}/seal{i}']
    def run(s,*a,t=120):
        r=subprocess.run([BIN,*map(str,a)],env=s.env,stdout=subprocess.PIPE,stderr=subprocess.STDOUT,text=True,timeout=t,errors='replace'); return r.returncode,r.stdout.strip()
    def spawn(s,*a,log='tool'):
        p=subprocess.Popen([BIN,*a],env=s.env,stdout=open(f'{s.d}/{log}.log','a'),stderr=subprocess.STDOUT); s.others.append(p); return p
    def start(s,i): s.p[i]=subprocess.Popen([*s.serve,'--key-file',s.d+'/key','--password-file',s.d+'/pw',*s.id(i),*s.flags],env=s.env,stdin=subprocess.PIPE,stderr=open(f'{s.d}/n{i}.log','a')); s.clock(i)
    offset=0
    def clock(s,i): s.p[i].stdin.write(b'{"ClockOffset": %d}\n'%int(s.offset*1e9)); s.p[i].stdin.flush()
    def kill(s,i): s.p[i].kill(); s.p[i].wait()
    def ready(s,nodes=None):
        import urllib.request
        for i in nodes or range(s.n):
            for _ in range(400):
                try: urllib.request.urlopen(f'http://127.0.0.1:{s.base+200+i}/readyz',timeout=1); break
                except Exception: time.sleep(.1)
            else: raise Exception('not ready '+open(f'{s.d}/n{i}.log').read()[-1500:])
    def conn(s,user='default',i=0): return Conn(s.base+i,user)
    def close(s):
        for p in [*s.p.values(),*s.others]: p.kill(); p.wait()
        shutil.rmtree(s.d,True)
import datetime,re
def iso(t): return datetime.datetime.fromtimestamp(t,datetime.timezone.utc).strftime('%Y-%m-%dT%H:%M:%S.%f')[:-3]+'Z'
def weed(c,base):
    import urllib.request
    d=c.d+'/weed'; os.makedirs(d)
    open(d+'/i.json','w').write('{"identities":[{"name":"t","credentials":[{"accessKey":"k","secretKey":"s"}],"actions":["Admin"]}]}')
    a=['weed','server','-dir='+d,'-ip=127.0.0.1','-ip.bind=127.0.0.1','-s3.ip.bind=127.0.0.1','-master.telemetry=false','-master.peers=none','-master.volumeSizeLimitMB=256','-volume.max=32','-volume.minFreeSpace=0','-filer','-filer.localSocket='+d+'/f','-s3','-s3.config='+d+'/i.json','-s3.port.iceberg=0','-s3.localSocket='+d+'/s']
    for i,p in enumerate(['master','volume','filer','s3']): a+=[f'-{p}.port={base+i}',f'-{p}.port.grpc={base+10+i}']
    p=subprocess.Popen(a,cwd=d,env={'HOME':d,'PATH':os.environ['PATH']},stdout=subprocess.DEVNULL,stderr=subprocess.DEVNULL); c.others.append(p)
    for _ in range(600):
        try: urllib.request.urlopen(urllib.request.Request(f'http://127.0.0.1:{base+2}/buckets/backups/.ready',b'x',method='PUT')); urllib.request.urlopen(f'http://127.0.0.1:{base+3}/status'); break
        except Exception: time.sleep(.2)
    c.env.update(AWS_ENDPOINT_URL=f'http://127.0.0.1:{base+3}',AWS_ACCESS_KEY_ID='k',AWS_SECRET_ACCESS_KEY='s',AWS_REGION='us-east-1',AWS_CONFIG_FILE='/dev/null',AWS_SHARED_CREDENTIALS_FILE='/dev/null')
    return p
def insist(c,*a,nodes=None):
    for _ in range(300):
        try:
            r=c.conn(i=random.choice(nodes or range(c.n)))(*a)
            if not isinstance(r,Err): return r
        except (OSError,EOFError) as e: r=e
        time.sleep(.1)
    raise Exception(r)
